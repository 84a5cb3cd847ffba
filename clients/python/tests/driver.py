"""Runs the JSON commands of HttpClientsTest, one a line, and prints answers and events."""

import json
import os
import sys
import threading
from typing import Any

import meridel

print_lock = threading.Lock()


def print_line(fields: dict[str, Any]) -> None:
    with print_lock:
        print(json.dumps(fields), flush=True)


def print_events(subscription: meridel.Subscription) -> None:
    for event in subscription:
        if isinstance(event, meridel.Message):
            print_line({"event": "message", "payload": event.payload.decode("latin-1")})
        elif isinstance(event, meridel.View):
            print_line({"event": "view", "kind": event.kind, "id": event.id})


def run_command(client: meridel.Client, command: dict[str, Any]) -> object:
    match command["name"]:
        case "publish":
            payload = bytes(command["bytes"]) if "bytes" in command else command["payload"]
            stored = client.publish(command["subject"], payload, retain=command["retain"])
            return {"token": stored.token, "held": stored.held}
        case "subscribe":
            subscription = client.subscribe(command["filter"], start=command["start"], views=True)
            threading.Thread(target=print_events, args=[subscription], daemon=True).start()
            return True
        case "findConflicts":
            state = client.get_retained_state("#", after=[command["after"]])
            conflicts = state.find_conflicts().values()
            return [{"payload": m.text, "token": m.token} for values in conflicts for m in values]
        case "compareTokens":
            return client.compare_tokens(command["first"], command["second"])
        case "awaitStable":
            return client.await_stable(command["token"], command["millis"] / 1000)
        case "setTimeout":
            client.timeout = command["millis"] / 1000
            return True
    raise ValueError(f"unknown command {command}")


with meridel.Client(sys.argv[1], credentials=os.environ.get("MERIDEL_CREDENTIALS")) as connected:
    for line in sys.stdin:
        try:
            print_line({"answer": run_command(connected, json.loads(line))})
        except meridel.MeridelError as error:
            print_line({"answer": {"error": type(error).__name__, "reason": error.reason}})

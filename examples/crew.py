#!/usr/bin/python3
"""A crew app over MQTT 5 with the Paho client (Debian: python3-paho-mqtt).

    crew.py --servers HOST:PORT,... assign --record FILE [--after TOKEN] TRAIN DRIVER
    crew.py --servers HOST:PORT,... board --state FILE [--count N] [--from earliest|latest]

`assign` writes its producer id and first token to a new FILE before it publishes. Repeating the
command with that FILE, after any failure and at any server, is a resend and is delivered once.
With `--after`, it also follows the message of that token.

`board` saves its cursor together with the assignments, so it applies each message once however
often it is killed and whichever server it uses next. A secured cluster also needs
`--credentials FILE` before the command.
"""

import argparse
import itertools
import json
import os
import ssl
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import paho.mqtt.client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties

SUBJECT_PREFIX = "crew/assignment/"
CURSOR_TOPIC = "$meridel/cursor"
KEEP_ALIVE_SECONDS = 5
RETRY_DELAY_SECONDS = 0.2


def create_properties(packet_type: int, values: list[tuple[str, str]]) -> Any:
    properties = Properties(packet_type)
    properties.UserProperty = values
    return properties


def print_reason(_client: Any, _data: Any, _code: Any, properties: Any = None) -> None:
    if hasattr(properties, "ReasonString"):
        print(f"refused: {properties.ReasonString}", file=sys.stderr)
        if properties.ReasonString.startswith("cursor_trimmed"):
            sys.exit("the saved cursor is trimmed; use another server or a new --state file")


def create_client(credentials_file: Path | None) -> Any:
    client = mqtt.Client(protocol=mqtt.MQTTv5)
    client.on_disconnect = print_reason
    if credentials_file is not None:
        credentials = json.loads(credentials_file.read_bytes())
        client.tls_set_context(ssl.create_default_context(cadata=credentials["caCertificate"]))
        client.username_pw_set(credentials["user"], credentials["password"])
    return client


def run_with_failover(
    arguments: argparse.Namespace,
    timeout_seconds: float,
    prepare: Callable[[Any], None],
    is_done: Callable[[], bool],
) -> None:
    """Connect to the servers in turn, with a new session each time, until is_done() is true."""
    deadline = time.monotonic() + timeout_seconds
    for server in itertools.cycle(arguments.servers):
        host, port = server.rsplit(":", 1)
        client = create_client(arguments.credentials)
        prepare(client)
        try:
            enable = create_properties(PacketTypes.CONNECT, [("meridel-enable", "true")])
            client.connect(host, int(port), KEEP_ALIVE_SECONDS, clean_start=True, properties=enable)
        except OSError as error:
            print(f"{server}: {error}", file=sys.stderr)
        else:
            while not is_done() and time.monotonic() < deadline:
                if client.loop() != mqtt.MQTT_ERR_SUCCESS:
                    print(f"{server}: disconnected", file=sys.stderr)
                    break
            client.disconnect()
        if is_done():
            return
        if time.monotonic() >= deadline:
            sys.exit(f"timeout after {timeout_seconds} s; repeat the same command to continue")
        time.sleep(RETRY_DELAY_SECONDS)


def is_accepted(reason_code: Any, properties: Any) -> bool:
    """Check a CONNACK. A server that has no token in it would ignore Meridel's properties."""
    if reason_code != 0:
        print_reason(None, None, reason_code, properties)
        return False
    if "meridel-token" not in dict(getattr(properties, "UserProperty", [])):
        sys.exit("the server is not Meridel 0.4.0 or later")
    return True


def assign_driver(arguments: argparse.Namespace) -> None:
    assignment = {"train": arguments.train, "driver": arguments.driver, "after": arguments.after}
    acknowledged_ids: list[int] = []

    def publish_assignment(client: Any, _data: Any, _flags: Any, code: Any, connack: Any) -> None:
        if not is_accepted(code, connack):
            return
        resend = arguments.record.exists()
        if not resend:
            issued = dict(connack.UserProperty)
            save_state(arguments.record, {"assignment": assignment, "issued": issued})
        record = load_state(arguments.record)
        if record["assignment"] != assignment:
            sys.exit(f"--record {arguments.record} is of another assignment; give a new file")
        values = [
            ("meridel-producer", record["issued"]["meridel-producer"]),
            ("meridel-sequence", "1"),
            ("meridel-first-token", record["issued"]["meridel-token"]),
            ("meridel-first-token", arguments.after),
            ("meridel-resend", json.dumps(resend)),
        ]
        properties = create_properties(PacketTypes.PUBLISH, values)
        subject = SUBJECT_PREFIX + arguments.train
        client.publish(subject, arguments.driver, qos=1, properties=properties)

    def prepare(client: Any) -> None:
        client.on_connect = publish_assignment
        client.on_publish = lambda _client, _data, packet_id: acknowledged_ids.append(packet_id)

    run_with_failover(arguments, arguments.timeout, prepare, lambda: bool(acknowledged_ids))
    print("stored")


def load_state(path: Path) -> Any:
    return json.loads(path.read_text(encoding="utf-8-sig"))


def save_state(path: Path, state: dict[str, Any]) -> None:
    """Replace the file atomically, and durably."""
    temporary_path = path.with_name(path.name + ".tmp")
    with temporary_path.open("w", encoding="utf-8") as output:
        json.dump(state, output)
        output.flush()
        os.fsync(output.fileno())
    temporary_path.replace(path)
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


def show_board(arguments: argparse.Namespace) -> None:
    state: dict[str, Any] = {"cursor": arguments.start or "earliest", "count": 0, "drivers": {}}
    if arguments.state.exists():
        state = load_state(arguments.state)

    def is_done() -> bool:
        return arguments.count is not None and state["count"] >= arguments.count

    def subscribe(client: Any, _data: Any, _flags: Any, code: Any, connack: Any) -> None:
        if not is_accepted(code, connack):
            return
        # Without progress messages, the log could be trimmed past the cursor of a quiet board.
        values = [("meridel-from", state["cursor"]), ("meridel-progress", "true")]
        properties = create_properties(PacketTypes.SUBSCRIBE, values)
        client.subscribe(SUBJECT_PREFIX + "#", qos=1, properties=properties)

    def apply_assignment(_client: Any, _data: Any, message: Any) -> None:
        if is_done():
            return
        properties = message.properties.UserProperty
        losses = [value for key, value in properties if key == "meridel-lost"]
        if "trimmed history" in losses and arguments.start is None:
            sys.exit("older messages are trimmed; pass --from earliest or --from latest")
        for loss in losses:
            print(f"the board may be incomplete: lost {loss}", file=sys.stderr)
        state["cursor"] = dict(properties)["meridel-cursor"]
        if message.topic == CURSOR_TOPIC:
            save_state(arguments.state, state)
            return
        train = message.topic.removeprefix(SUBJECT_PREFIX)
        state["drivers"][train] = message.payload.decode(errors="replace")
        state["count"] += 1
        save_state(arguments.state, state)
        print(train, state["drivers"][train], flush=True)

    def prepare(client: Any) -> None:
        client.on_connect = subscribe
        client.on_message = apply_assignment

    run_with_failover(arguments, float("inf"), prepare, is_done)


def main() -> None:
    parser = argparse.ArgumentParser(description="Assign drivers to trains, and show assignments.")
    parser.add_argument("--servers", required=True, type=lambda text: text.split(","))
    parser.add_argument("--credentials", type=Path, help="a file from 'meridel user add'")
    commands = parser.add_subparsers(required=True)
    assign = commands.add_parser("assign", help="publish one assignment")
    assign.add_argument("--record", required=True, type=Path, help="a file for this assignment")
    assign.add_argument("--after", default="", help="a token that every attempt depends on")
    assign.add_argument("--timeout", type=float, default=60, help="seconds (default: 60)")
    assign.add_argument("train")
    assign.add_argument("driver")
    assign.set_defaults(action=assign_driver)
    board = commands.add_parser("board", help="print each assignment once")
    board.add_argument("--state", required=True, type=Path, help="the file of saved state")
    board.add_argument("--count", type=int, help="exit when the state has this many messages")
    board.add_argument(
        "--from",
        dest="start",
        choices=["earliest", "latest"],
        help="where a new board starts (default: the first message; fails if that is trimmed)",
    )
    board.set_defaults(action=show_board)
    arguments = parser.parse_args()
    arguments.action(arguments)


if __name__ == "__main__":
    main()

"""A stream of events that continues at another server when its own fails."""

import json
import socket
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from types import TracebackType
from typing import Self
from urllib.parse import urlencode
from uuid import uuid4

from meridel.context import CausalContext
from meridel.errors import MeridelError
from meridel.model import Event, JsonObject, Message, Notice, View, decode_event
from meridel.transport import (
    FAILOVER_REASONS,
    FIRST_ATTEMPT_SECONDS,
    RETRY_DELAY_SECONDS,
    Transport,
    convert_network_errors,
)

MIN_SECONDS_BEFORE_MOVE = 10.0
"""Bounds the reconnections when each listed server advises a move."""


class Subscription:
    """An iterator over events, for one thread. Any thread may close it."""

    def __init__(
        self,
        transport: Transport,
        context: CausalContext,
        filters: list[str],
        start: str,
        views: bool,
    ) -> None:
        self._transport = transport
        self._context = context
        self._id = uuid4().hex
        self._query = {"subject": filters, "views": str(views).lower(), "subscriberId": self._id}
        self._start = start
        self._cursor: str | None = None
        self._socket: socket.socket | None = None
        self._closed = False
        self._opening_events: deque[Event] = deque()
        self._events = self._read_with_failover()
        self._recent_views: deque[tuple[str, str]] = deque(maxlen=4)

    def open(self, deadline: float) -> None:
        """Returns once a server has answered, which fixes a start at the latest message."""
        for event in self._events:
            if not (isinstance(event, Notice) and event.fields.get("unreachable")):
                self._opening_events.append(event)
                return
            if time.monotonic() >= deadline:
                self.close()
                raise MeridelError("unavailable", event.fields["reason"])

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        if self._closed:
            raise StopIteration
        event = self._opening_events.popleft() if self._opening_events else next(self._events)
        if event.cursor is not None:
            self._context.set_token(self._id, event.cursor)
        return event

    def close(self) -> None:
        self._closed = True
        if self._socket is not None:
            with suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type | None, error: object, trace: TracebackType | None) -> None:
        self.close()

    def _read_with_failover(self) -> Iterator[Event]:
        failure_count = 0
        trimmed_servers: set[str] = set()
        while not self._closed:
            server = self._transport.get_server()
            try:
                for event in self._read_from_server(server):
                    failure_count = 0
                    if isinstance(event, Message):
                        trimmed_servers.clear()
                    yield event
                self._transport.leave_server(server)
            except MeridelError as error:
                if self._closed:
                    return
                if error.reason == "cursor_trimmed":
                    # A second refusal means that each other server has had its turn.
                    if server in trimmed_servers:
                        raise
                    trimmed_servers.add(server)
                elif error.reason not in FAILOVER_REASONS:
                    raise
                self._transport.leave_server(server)
                failure_count += 1
                if failure_count % len(self._transport.servers) == 0:
                    yield Notice("waiting", None, {"reason": str(error), "unreachable": True})
                    time.sleep(RETRY_DELAY_SECONDS)

    def _read_from_server(self, server: str) -> Iterator[Event]:
        """Returns when the server advises a move."""
        opened_at = time.monotonic()
        state_values: list[Event] = []
        for fields, cursor in self._read_stream(server):
            event = decode_event(fields, cursor)
            if fields["type"] == "error":
                raise MeridelError(fields["reason"], fields["detail"])
            if fields["type"] == "move":
                has_choice = len(self._transport.servers) > 1
                if has_choice and time.monotonic() - opened_at > MIN_SECONDS_BEFORE_MOVE:
                    return
                continue
            if isinstance(event, Message) and cursor is None:
                # A stream that breaks inside the state starts it again.
                state_values.append(event)
                continue
            self._cursor = cursor or self._cursor
            if state_values and cursor is not None:
                self._context.set_token(self._id, cursor)
                yield from state_values
                state_values = []
            if isinstance(event, View):
                # A resumed stream repeats the view at its cursor.
                if (event.kind, event.id) in self._recent_views:
                    continue
                self._recent_views.append((event.kind, event.id))
            yield event

    def _read_stream(self, server: str) -> Iterator[tuple[JsonObject, str | None]]:
        """Yields the data and the id of each server-sent event. It ends only with an error."""
        query = self._query if self._cursor else self._query | {"from": self._start}
        headers = {"Last-Event-ID": self._cursor} if self._cursor else {}
        path = "/v1/messages?" + urlencode(query, doseq=True)
        connection = self._transport.create_connection(server)
        try:
            with convert_network_errors(server):
                connection.timeout = FIRST_ATTEMPT_SECONDS
                connection.connect()
                self._socket = connection.sock
                send = self._transport.send_request
                with send(connection, path, None, FIRST_ATTEMPT_SECONDS, headers) as response:
                    values: dict[bytes, bytes] = {}
                    for line in response:
                        if self._closed:
                            break
                        if line != b"\n":
                            name, _, values[name] = line.partition(b": ")
                        elif b"data" in values:
                            cursor = values.get(b"id", b"").strip().decode() or None
                            yield json.loads(values[b"data"]), cursor
                            values = {}
            raise MeridelError("unavailable", f"{server} ended the stream")
        finally:
            connection.close()

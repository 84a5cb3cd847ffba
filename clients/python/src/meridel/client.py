"""The client's interface."""

import json
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from types import TracebackType
from typing import Any, Literal, Self
from urllib.parse import urlencode
from weakref import WeakSet

from meridel.context import CausalContext
from meridel.model import (
    OutgoingMessage,
    RetainedState,
    Stored,
    decode_message,
    encode_message,
    list_strings,
)
from meridel.publisher import Publisher
from meridel.subscription import Subscription
from meridel.transport import Transport

MAX_CONTEXT_TOKEN_COUNT = 16

Order = Literal["BEFORE", "AFTER", "EQUAL", "CONCURRENT"]


def is_cursor(start: str) -> bool:
    """A time has a colon, and a token has none."""
    return start not in ("earliest", "latest", "state") and ":" not in start


class Client:
    """Whatever a client has received or published precedes what it publishes next. Thread-safe."""

    def __init__(
        self,
        servers: str | Sequence[str],
        *,
        credentials: str | Path | None = None,
        timeout: float = 30.0,
    ) -> None:
        """`servers` are `http` addresses, own site first. `timeout` bounds each call, in seconds.

        `credentials` is a user's file from `meridel init`, and selects HTTPS.
        """
        addresses = servers.split(",") if isinstance(servers, str) else list(servers)
        self._transport = Transport(addresses, credentials)
        self._context = CausalContext()
        self._publisher = Publisher(self._transport, self._context)
        self._subscriptions: WeakSet[Subscription] = WeakSet()
        self.timeout = timeout

    def publish(
        self,
        subject: str,
        payload: str | bytes,
        *,
        headers: Mapping[str, str] | None = None,
        retain: bool = False,
        after: Sequence[str] = (),
    ) -> Stored:
        """Raises `RefusedError` or `OutcomeUnknownError` unless the message is stored."""
        message = OutgoingMessage(subject, payload, headers or {}, retain, after)
        return self.publish_batch([message])[0]

    def publish_batch(self, messages: Sequence[OutgoingMessage]) -> list[Stored]:
        """Publishes `messages` in order, in one request."""
        # A value that JSON cannot have must fail before its message has a number.
        encoded = json.loads(json.dumps([encode_message(message) for message in messages]))
        return self._publisher.publish(encoded, self._compute_deadline())

    def flush(self) -> list[Stored]:
        """Resends the messages of an `OutcomeUnknownError`, and returns their outcomes."""
        return self._publisher.flush(self._compute_deadline())

    def discard_unresolved(self) -> None:
        """Stops resending. Those messages may still be delivered, even after later ones."""
        self._publisher.discard_unresolved()

    def subscribe(
        self, filters: str | Sequence[str], *, start: str, views: bool = False
    ) -> Subscription:
        """`start` is `earliest`, `latest`, `state`, an ISO 8601 time or a cursor."""
        self._compact_context()
        subscription = Subscription(
            self._transport, self._context, list_strings(filters), start, views
        )
        self._subscriptions.add(subscription)
        subscription.open(self._compute_deadline())
        if is_cursor(start):
            self._context.set_token(start, start)
        return subscription

    def get_retained_state(
        self, filters: str | Sequence[str], *, after: Sequence[str] = ()
    ) -> RetainedState:
        """Reads the retained values, once the server has delivered the tokens in `after`."""
        self._compact_context()
        query = {"subject": list_strings(filters), "after": list_strings(after)}
        answer = self._request_json("/v1/retained?" + urlencode(query, doseq=True), None)
        self._context.set_token(answer["cursor"], answer["cursor"])
        return RetainedState([decode_message(m) for m in answer["messages"]], answer["cursor"])

    def compare_tokens(self, first: str, second: str) -> Order:
        answer = self._request_json("/v1/tokens/compare", {"first": first, "second": second})
        order: Order = answer["order"]
        return order

    def await_stable(self, token: str, timeout: float) -> bool:
        """Returns whether every server has the token's messages within `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while True:
            wait_millis = min(1000, max(1, int(1000 * (deadline - time.monotonic()))))
            path = f"/v1/tokens/await-stable?timeoutMillis={wait_millis}"
            if self._request_json(path, {"token": token})["stable"]:
                return True
            if time.monotonic() >= deadline:
                return False

    def close(self) -> None:
        """Ends the subscriptions. Call `flush` first if a message has no outcome."""
        for subscription in list(self._subscriptions):
            subscription.close()
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type | None, error: object, trace: TracebackType | None) -> None:
        self.close()

    def _compute_deadline(self) -> float:
        return time.monotonic() + self.timeout

    def _request_json(self, path: str, body: object) -> Any:
        def attempt(server: str, timeout: float) -> Any:
            return self._transport.request_json(server, path, body, timeout)

        return self._transport.run_with_failover(attempt, self._compute_deadline())

    def _compact_context(self) -> None:
        """Bounds the context of a client that only reads."""
        tokens = self._context.list_tokens()
        if len(tokens) > MAX_CONTEXT_TOKEN_COUNT:
            joined = self._request_json("/v1/tokens/join", {"tokens": tokens})["token"]
            self._context.replace_tokens(tokens, joined)

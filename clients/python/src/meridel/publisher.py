"""Publishes numbered messages, so that each is delivered once whichever servers get it."""

import threading
from dataclasses import dataclass
from functools import partial

from meridel.context import CausalContext
from meridel.errors import MeridelError, OutcomeUnknownError, RefusedError
from meridel.model import JsonObject, Stored
from meridel.transport import Transport

INVALID_REASONS = frozenset(
    "invalid_input invalid_message invalid_token wrong_cluster too_large".split()
)
"""Every server rejects such a request, so no transmission of it was stored."""


@dataclass
class Producer:
    server: str
    id: str
    next_sequence: int = 1


class Publisher:
    """Has one request in progress. Messages without an outcome precede all later ones."""

    def __init__(self, transport: Transport, context: CausalContext) -> None:
        self._transport = transport
        self._context = context
        self._lock = threading.Lock()
        self._producer: Producer | None = None
        self._unresolved: list[JsonObject] = []

    def publish(self, messages: list[JsonObject], deadline: float) -> list[Stored]:
        with self._lock:
            stored: list[Stored] = []
            try:
                self._store_messages([], [], deadline)
            except MeridelError as error:
                detail = f"an earlier message has no outcome: {error.detail}"
                raise RefusedError(MeridelError(error.reason, detail), []) from error
            self._store_messages(messages, stored, deadline)
            return stored

    def flush(self, deadline: float) -> list[Stored]:
        with self._lock:
            stored: list[Stored] = []
            self._store_messages([], stored, deadline)
            return stored

    def discard_unresolved(self) -> None:
        with self._lock:
            self._unresolved = []

    def _store_messages(
        self, messages: list[JsonObject], stored: list[Stored], deadline: float
    ) -> None:
        if not messages and not self._unresolved:
            return
        try:
            self._transport.run_with_failover(partial(self._attempt, messages, stored), deadline)
        except MeridelError as error:
            error_type = OutcomeUnknownError if self._unresolved else RefusedError
            raise error_type(error, stored) from error

    def _attempt(
        self, messages: list[JsonObject], stored: list[Stored], server: str, timeout: float
    ) -> None:
        resend = bool(self._unresolved)
        producer = None
        if not resend:
            producer = self._number_messages(messages[len(stored) :], server, timeout)
        # The id takes no new messages unless these are all stored.
        self._producer = None
        body = [message | {"resend": resend} for message in self._unresolved]
        try:
            outcomes = self._transport.request_json(server, "/v1/messages", body, timeout)
        except MeridelError as error:
            if error.reason in INVALID_REASONS or (not resend and error.reason != "unavailable"):
                self._unresolved = []
            raise
        stored_count = sum(outcome["status"] == "stored" for outcome in outcomes)
        for outcome in outcomes[:stored_count]:
            fields = (outcome[name] for name in ("id", "token", "storedOn", "held"))
            stored.append(Stored(*fields))
        if stored_count > 0:
            self._context.replace_tokens(self._unresolved[0]["firstToken"], stored[-1].token)
            del self._unresolved[:stored_count]
        if not self._unresolved:
            self._producer = producer
            return
        failure = outcomes[stored_count]
        reason = failure.get("reason", "unavailable")
        if reason == "sequence_conflict" and not resend:
            # The id has ended, and a first transmission may be stored.
            self._attempt(messages, stored, server, timeout)
            return
        if all(outcome["status"] == "refused" for outcome in outcomes[stored_count:]):
            self._unresolved = []
        raise MeridelError(reason, failure.get("detail", f"{server} has no outcome"))

    def _number_messages(self, messages: list[JsonObject], server: str, timeout: float) -> Producer:
        """Fixes the id and the causal past of each message, before its first transmission."""
        producer = self._producer
        if producer is None or producer.server != server:
            answer = self._transport.request_json(server, "/v1/producers", {}, timeout)
            producer = Producer(server, answer["producer"])
        else:
            answer = self._transport.request_json(server, "/v1/tokens/current", None, timeout)
        past = [answer["token"], *self._context.list_tokens()]
        self._unresolved = [
            message
            | {"producer": producer.id, "sequence": sequence, "firstToken": past + message["after"]}
            for sequence, message in enumerate(messages, producer.next_sequence)
        ]
        producer.next_sequence += len(messages)
        return producer

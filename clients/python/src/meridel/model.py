"""Messages, outcomes and events, and their JSON forms."""

import base64
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

JsonObject = dict[str, Any]


@dataclass(frozen=True)
class OutgoingMessage:
    """`after` has tokens from other apps. With `retain`, an empty payload deletes the subject."""

    subject: str
    payload: str | bytes
    headers: Mapping[str, str] = field(default_factory=dict)
    retain: bool = False
    after: Sequence[str] = ()


@dataclass(frozen=True)
class Stored:
    """The message is on two disks. It is `held` while a predecessor is unreachable."""

    id: str
    token: str
    stored_on: list[str]
    held: bool


@dataclass(frozen=True)
class Message:
    """`cursor` is None for a value of the retained state, and `user` without security."""

    id: str
    subject: str
    payload: bytes
    headers: dict[str, str]
    site: str
    token: str
    cursor: str | None
    recovered: bool
    accepted_at: str | None
    user: str | None

    @property
    def text(self) -> str:
        return self.payload.decode()


@dataclass(frozen=True)
class View:
    """`kind` is `regular` or `transitional`."""

    kind: str
    id: str
    members: list[str]
    partial: bool
    cursor: str


@dataclass(frozen=True)
class Notice:
    """An event of the type `progress`, `gap`, `state`, `lost` or `waiting`, with its `fields`."""

    type: str
    cursor: str | None
    fields: JsonObject


Event = Message | View | Notice


@dataclass(frozen=True)
class RetainedState:
    """The retained values, in causal order."""

    messages: list[Message]
    cursor: str

    def find_conflicts(self) -> dict[str, list[Message]]:
        """Returns the subjects that have several values, which are concurrent."""
        values_by_subject: dict[str, list[Message]] = {}
        for message in self.messages:
            values_by_subject.setdefault(message.subject, []).append(message)
        return {subject: values for subject, values in values_by_subject.items() if len(values) > 1}


def list_strings(values: str | Sequence[str]) -> list[str]:
    """A string is a sequence of characters, which no caller means."""
    return [values] if isinstance(values, str) else list(values)


def encode_message(message: OutgoingMessage) -> JsonObject:
    fields: JsonObject = {
        "subject": message.subject,
        "headers": dict(message.headers),
        "retain": message.retain,
        "after": list_strings(message.after),
    }
    if isinstance(message.payload, str):
        return fields | {"payload": message.payload}
    return fields | {"payloadBase64": base64.b64encode(message.payload).decode()}


def decode_message(fields: JsonObject, cursor: str | None = None) -> Message:
    text = fields.get("payload")
    return Message(
        fields["id"],
        fields["subject"],
        base64.b64decode(fields["payloadBase64"]) if text is None else text.encode(),
        fields.get("headers", {}),
        fields["site"],
        fields["token"],
        cursor,
        fields.get("recovered", False),
        fields.get("acceptedAt"),
        fields.get("user"),
    )


def decode_event(fields: JsonObject, cursor: str | None) -> Event:
    if fields["type"] == "message":
        return decode_message(fields, cursor)
    if fields["type"] == "view" and cursor is not None:
        partial = fields.get("partial", False)
        return View(fields["kind"], fields["id"], fields["members"], partial, cursor)
    return Notice(fields["type"], cursor, fields)

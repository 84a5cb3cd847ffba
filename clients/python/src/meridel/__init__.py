"""A client for Meridel's HTTP API."""

from meridel.client import Client
from meridel.errors import MeridelError, OutcomeUnknownError, RefusedError
from meridel.model import Event, Message, Notice, OutgoingMessage, RetainedState, Stored, View
from meridel.subscription import Subscription

__all__ = [
    "Client",
    "Event",
    "MeridelError",
    "Message",
    "Notice",
    "OutcomeUnknownError",
    "OutgoingMessage",
    "RefusedError",
    "RetainedState",
    "Stored",
    "Subscription",
    "View",
]

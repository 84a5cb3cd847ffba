"""The client's exceptions."""

from meridel.model import Stored


class MeridelError(Exception):
    """`reason` is a code of the HTTP API, such as `not_authorized` or `unavailable`."""

    def __init__(self, reason: str, detail: str) -> None:
        super().__init__(f"{reason}: {detail}")
        self.reason = reason
        self.detail = detail


class RefusedError(MeridelError):
    """The first messages of the call are `stored`. The others are never delivered."""

    def __init__(self, cause: MeridelError, stored: list[Stored]) -> None:
        super().__init__(cause.reason, cause.detail)
        self.stored = stored


class OutcomeUnknownError(MeridelError):
    """The first messages are `stored`. The client resends the others before any later message."""

    def __init__(self, cause: MeridelError, stored: list[Stored]) -> None:
        super().__init__(cause.reason, cause.detail)
        self.stored = stored

"""What a client's next message must follow."""

import threading


class CausalContext:
    """The latest token of each source, such as a subscription, until another token covers it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._token_by_source: dict[str, str] = {}

    def set_token(self, source: str, token: str) -> None:
        with self._lock:
            self._token_by_source[source] = token

    def list_tokens(self) -> list[str]:
        with self._lock:
            return list(dict.fromkeys(self._token_by_source.values()))

    def replace_tokens(self, covered: list[str], covering: str) -> None:
        with self._lock:
            self._token_by_source = {
                source: token
                for source, token in self._token_by_source.items()
                if token not in covered
            } | {covering: covering}

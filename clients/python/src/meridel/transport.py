"""Connections to the servers, and the failover between them."""

import base64
import json
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import Any, TypeVar

from meridel.errors import MeridelError

T = TypeVar("T")

FIRST_ATTEMPT_SECONDS = 5.0
RETRY_DELAY_SECONDS = 0.25

MAX_IDLE_SECONDS = 30.0
"""A server closes a connection after 60 s without a request."""

FAILOVER_REASONS = frozenset(
    "unavailable limit_exceeded catching_up no_second_server disk_full draining retired".split()
)


@contextmanager
def convert_network_errors(server: str) -> Iterator[None]:
    try:
        yield
    except (OSError, HTTPException) as error:
        raise MeridelError("unavailable", f"{server}: {error!r}") from error


class Transport:
    """Uses one server until it fails, and then the next in the list."""

    def __init__(self, servers: list[str], credentials: str | Path | None) -> None:
        if not servers or any("/" in server for server in servers):
            raise ValueError(f"servers must be one or more HOST:PORT, not {servers}")
        self.servers = servers
        self._server_index = 0
        self._lock = threading.Lock()
        self._idle: tuple[str, HTTPConnection, float] | None = None
        self._headers = {"Content-Type": "application/json"}
        self._tls: ssl.SSLContext | None = None
        if credentials is not None:
            fields = json.loads(Path(credentials).read_bytes())
            login = f"{fields['user']}:{fields['password']}".encode()
            self._headers["Authorization"] = "Basic " + base64.b64encode(login).decode()
            self._tls = ssl.create_default_context(cadata=fields["caCertificate"])

    def get_server(self) -> str:
        return self.servers[self._server_index]

    def leave_server(self, server: str) -> None:
        with self._lock:
            if self.get_server() == server:
                self._server_index = (self._server_index + 1) % len(self.servers)

    def run_with_failover(self, attempt: Callable[[str, float], T], deadline: float) -> T:
        """Calls `attempt` with a server and a timeout, which doubles once all servers failed."""
        timeout = FIRST_ATTEMPT_SECONDS
        while True:
            for _ in self.servers:
                server = self.get_server()
                try:
                    return attempt(server, max(0.001, min(timeout, deadline - time.monotonic())))
                except MeridelError as error:
                    if error.reason not in FAILOVER_REASONS:
                        raise
                    self.leave_server(server)
                    if time.monotonic() + RETRY_DELAY_SECONDS >= deadline:
                        raise
            timeout = min(2 * timeout, deadline - time.monotonic())
            time.sleep(RETRY_DELAY_SECONDS)

    def request_json(self, server: str, path: str, body: object, timeout: float) -> Any:
        """Sends GET if `body` is None, and otherwise POST."""
        connection = self._take_connection(server)
        try:
            response = self.send_request(connection, path, body, timeout, {})
            with convert_network_errors(server):
                answer = json.loads(response.read())
        except BaseException:
            connection.close()
            raise
        self._replace_idle((server, connection, time.monotonic()))
        return answer

    def create_connection(self, server: str) -> HTTPConnection:
        return HTTPSConnection(server, context=self._tls) if self._tls else HTTPConnection(server)

    def send_request(
        self,
        connection: HTTPConnection,
        path: str,
        body: object,
        timeout: float,
        headers: dict[str, str],
    ) -> HTTPResponse:
        """Raises the API's error unless the response has an answer or outcomes."""
        server = f"{connection.host}:{connection.port}"
        with convert_network_errors(server):
            connection.timeout = timeout
            if connection.sock is not None:
                connection.sock.settimeout(timeout)
            method, data = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
            connection.request(method, path, data, self._headers | headers)
            response = connection.getresponse()
            if response.status in (200, 409):
                return response
            content = response.read()
        if response.headers.get_content_type() != "application/json":
            raise MeridelError("unavailable", f"{server}: status {response.status}")
        error = json.loads(content)
        raise MeridelError(error["reason"], error["detail"])

    def close(self) -> None:
        self._replace_idle(None)

    def _take_connection(self, server: str) -> HTTPConnection:
        with self._lock:
            idle = self._idle
            if idle and idle[0] == server and time.monotonic() - idle[2] < MAX_IDLE_SECONDS:
                self._idle = None
                return idle[1]
        return self.create_connection(server)

    def _replace_idle(self, idle: tuple[str, HTTPConnection, float] | None) -> None:
        with self._lock:
            replaced, self._idle = self._idle, idle
        if replaced is not None:
            replaced[1].close()

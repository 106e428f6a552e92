"""The connection pool of one replica."""

import contextlib
import socket
import ssl
import threading
from collections.abc import Iterator
from http import HTTPStatus
from http.client import HTTPConnection, HTTPSConnection
from urllib.parse import urlsplit

from ._errors import UnauthenticatedError

_MAX_IDLE_CONNECTIONS = 16


class Endpoint:
    """Lends keep-alive connections to one replica. Safe for concurrent use."""

    def __init__(self, address: str, ssl_context: ssl.SSLContext | None) -> None:
        scheme = "https" if ssl_context else "http"
        url = urlsplit(address if "://" in address else f"{scheme}://{address}")
        if url.scheme != scheme:
            raise ValueError(f"endpoint {address!r}: use https with ssl_context, and http without it")
        if not url.hostname or not url.port or url.path not in ("", "/"):
            raise ValueError(f"endpoint {address!r} is not HOST:PORT")
        self.address = url.netloc
        self._ssl_context = ssl_context
        self._is_scheme_confirmed = ssl_context is not None
        self._mutex = threading.RLock()
        self._idle_connections: list[HTTPConnection] = []
        self._waiting_sockets: set[socket.socket] = set()
        self._is_closed = False

    @contextlib.contextmanager
    def borrow_connection(self, timeout: float, wait: float) -> Iterator[HTTPConnection]:
        """Yield an open connection. It is reused unless the block raises or closes it.

        Reads may take `wait` seconds more than `timeout`; interrupt_waits() ends such reads early.
        """
        connection = self._take_idle_connection() or self._connect(timeout)
        connection_socket = connection.sock
        is_reusable = False
        try:
            connection_socket.settimeout(timeout + wait)
            with self._mutex:
                if wait > 0:
                    self._waiting_sockets.add(connection_socket)
                if self._is_closed:
                    raise ConnectionAbortedError("the client is closed")
            yield connection
            is_reusable = connection.sock is not None
        finally:
            with self._mutex:
                self._waiting_sockets.discard(connection_socket)
                if is_reusable and len(self._idle_connections) < _MAX_IDLE_CONNECTIONS:
                    self._idle_connections.append(connection)
                else:
                    connection.close()
            if self._is_closed:
                self.close_idle_connections()

    def _take_idle_connection(self) -> HTTPConnection | None:
        try:
            return self._idle_connections.pop()
        except IndexError:
            return None

    def _connect(self, timeout: float) -> HTTPConnection:
        connection = (
            HTTPSConnection(self.address, timeout=timeout, context=self._ssl_context)
            if self._ssl_context
            else HTTPConnection(self.address, timeout=timeout)
        )
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(connection.close)
            if not self._is_scheme_confirmed:
                self._confirm_plain_http(connection)
            if connection.sock is None:
                connection.connect()
            cleanup.pop_all()
        return connection

    def _confirm_plain_http(self, connection: HTTPConnection) -> None:
        """Fail before any path or content is sent unencrypted to a replica that expects TLS."""
        connection.request("GET", "/livez")
        with connection.getresponse() as response:
            if response.status == HTTPStatus.BAD_REQUEST:
                raise UnauthenticatedError(f"{self.address} requires TLS; pass ssl_context")
            response.read()
        self._is_scheme_confirmed = True

    def close_idle_connections(self) -> None:
        while connection := self._take_idle_connection():
            connection.close()

    def interrupt_waits(self) -> None:
        """Make lock waits and watches on this replica fail, so that they move to another one."""
        with self._mutex:
            for waiting_socket in self._waiting_sockets:
                interrupt_socket(waiting_socket)

    def close(self) -> None:
        with self._mutex:
            self._is_closed = True
        self.close_idle_connections()
        self.interrupt_waits()


def interrupt_socket(blocked_socket: socket.socket) -> None:
    """End a read that blocks in another thread."""
    with contextlib.suppress(OSError):
        # SSLSocket.shutdown would also discard the TLS state that the reader is using.
        socket.socket.shutdown(blocked_socket, socket.SHUT_RDWR)

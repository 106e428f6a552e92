"""The connection pool of one replica."""

import contextlib
import json
import socket
import ssl
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse
from urllib.parse import urlsplit

from ._clock import read_clock
from ._errors import UnauthenticatedError
from ._local_user import check_server_user
from ._models import Json
from ._mutexes import create_mutex
from ._sockets import Dialer, PlainConnection, TlsConnection, read_tcp_state, set_keepalive
from ._waiting import NoResponseError

_MAX_IDLE_CONNECTIONS = 16
_MAX_DORMANT_CONNECTIONS = 3
# It exceeds the outages that a session survives. A bound is needed because a proxy also acknowledges.
_MAX_DORMANCY_SECONDS = 57.0
_DORMANT_READ_TIMEOUT_SECONDS = 0.001
_SHEDDING_HEADER = "Lockcell-Shedding"


@dataclass(frozen=True)
class ConnectionOptions:
    # Returns the context for a new connection. None without TLS.
    get_ssl_context: Callable[[], ssl.SSLContext] | None = None
    # Permits the loopback ports of other users.
    is_insecure: bool = False
    # Returns a new object after each call of get_ssl_context that fell back to the previous TLS files.
    get_last_reload_error: Callable[[], OSError | None] = lambda: None


@dataclass(frozen=True)
class _DormantConnection:
    """A connection whose request has timed out. Once its response has arrived, it saves a handshake."""

    connection: HTTPConnection
    expires_at: float
    has_renewal: bool


class Endpoint:
    """Lends keep-alive connections to one replica. Safe for concurrent use.

    `check_cell` gets the replica's identity and a timeout before a new connection is lent, and can raise.
    """

    def __init__(
        self, address: str, options: ConnectionOptions, check_cell: Callable[["Endpoint", Json, float], None]
    ) -> None:
        scheme = "https" if options.get_ssl_context else "http"
        url = urlsplit(address if "://" in address else f"{scheme}://{address}")
        if url.scheme != scheme:
            raise ValueError(f"endpoint {address!r}: use https with credentials or ssl_context, else http")
        if not url.hostname or not url.port or url.path not in ("", "/"):
            raise ValueError(f"endpoint {address!r} is not HOST:PORT")
        self.address = url.netloc
        # The zone of the member, and whether its latest response asked the client to prefer another.
        self.zone = ""
        self.is_shedding = False
        # Set if the member that has answered advertises the address, which is then no load balancer.
        self._is_member_address = False
        self._dialer = Dialer(url.hostname, url.port)
        self._options = options
        self._check_cell = check_cell
        self._mutex = create_mutex()
        self._idle_connections: list[HTTPConnection] = []
        self._dormant_connections: list[_DormantConnection] = []
        self._waiting_sockets: set[socket.socket] = set()
        self._is_closed = False

    @property
    def round_trip_seconds(self) -> float:
        return self._dialer.round_trip_seconds

    @contextlib.contextmanager
    def borrow_connection(
        self, timeout: float, wait: float, is_renewal: bool = False
    ) -> Iterator[HTTPConnection]:
        """Yield an open connection. It is reused unless the block closes it, or raises another error than
        NoResponseError.

        Reads may take `wait` seconds more than `timeout`; interrupt_waits() ends such reads early.
        """
        if not self._idle_connections:
            self.recover_connections()
        connection = self._take_idle_connection() or self._connect(timeout)
        connection_socket = connection.sock
        is_reusable = is_dormant = False
        try:
            connection_socket.settimeout(timeout + wait)
            with self._mutex:
                if wait > 0:
                    self._waiting_sockets.add(connection_socket)
                if self._is_closed:
                    raise ConnectionAbortedError("the client is closed")
            yield connection
            is_reusable = connection.sock is not None
        except NoResponseError:
            is_dormant = wait == 0  # The close of a connection ends its lock wait or watch.
            raise
        finally:
            with self._mutex:
                self._waiting_sockets.discard(connection_socket)
                if is_reusable and len(self._idle_connections) < _MAX_IDLE_CONNECTIONS:
                    self._idle_connections.append(connection)
                elif is_dormant and len(self._dormant_connections) < _MAX_DORMANT_CONNECTIONS:
                    set_keepalive(connection_socket, True)
                    expires_at = read_clock() + _MAX_DORMANCY_SECONDS
                    self._dormant_connections.append(_DormantConnection(connection, expires_at, is_renewal))
                else:
                    connection.close()
            if self._is_closed:
                self.disconnect()

    def recover_connections(self) -> bool:
        """Make the dormant connections idle whose response has arrived. Return whether one was a success."""
        has_succeeded = False
        for dormant in self._take_dormant_connections():
            connection = dormant.connection
            try:
                connection.sock.settimeout(_DORMANT_READ_TIMEOUT_SECONDS)
                with connection.getresponse() as response:
                    response.read()
            except NoResponseError:
                if read_clock() < dormant.expires_at:
                    self._dormant_connections.append(dormant)
                    continue
            except (OSError, HTTPException):
                pass
            else:
                has_succeeded = has_succeeded or response.status < HTTPStatus.TOO_MANY_REQUESTS
                if connection.sock is not None:
                    set_keepalive(connection.sock, False)
                    self._idle_connections.append(connection)
                    continue
            connection.close()
        if self._is_closed:
            self.disconnect()
        return has_succeeded

    def _take_dormant_connections(self) -> list[_DormantConnection]:
        with self._mutex:
            taken, self._dormant_connections = self._dormant_connections, []
        return taken

    def has_idle_connection(self) -> bool:
        return bool(self._idle_connections)

    def holds_renewal(self) -> bool:
        """Return whether the member has received a renewal and not answered it, so that a dial is useless."""
        self.recover_connections()
        with self._mutex:
            return self._is_member_address and any(
                dormant.has_renewal and read_tcp_state(dormant.connection.sock).is_acknowledged
                for dormant in self._dormant_connections
            )

    def record_response(self, response: HTTPResponse) -> None:
        self.is_shedding = _SHEDDING_HEADER in response.headers

    def _take_idle_connection(self) -> HTTPConnection | None:
        try:
            return self._idle_connections.pop()
        except IndexError:
            return None

    def _connect(self, timeout: float) -> HTTPConnection:
        connection = self._create_connection(timeout)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(connection.close)
            self._check_cell(self, self._request_identity(connection), timeout)
            if connection.sock is None:  # A proxy has closed it after one response.
                connection.connect()
                self._check_user(connection.sock)
            cleanup.pop_all()
        return connection

    def _create_connection(self, timeout: float) -> HTTPConnection:
        connection = (
            TlsConnection(self.address, timeout=timeout, context=self._options.get_ssl_context())
            if self._options.get_ssl_context
            else PlainConnection(self.address, timeout=timeout)
        )
        connection.dialer = self._dialer
        return connection

    def probe_identity(self, timeout: float) -> Json:
        """Return the replica's identity, whichever cell it belongs to."""
        with contextlib.closing(self._create_connection(timeout)) as connection:
            return self._request_identity(connection)

    def fetch_identity(self, timeout: float) -> Json:
        """Return the identity of a replica of the client's cell."""
        with self.borrow_connection(timeout, wait=0) as connection:
            identity = self._request_identity(connection)
            self._check_cell(self, identity, timeout)
            return identity

    def _request_identity(self, connection: HTTPConnection) -> Json:
        """Return the body of /v1/discovery, or an empty object if that is denied.

        It fails before any path or content is sent unencrypted to a replica that expects TLS.
        """
        status, body = self._send_query(connection, "/v1/discovery")
        if status == HTTPStatus.BAD_REQUEST and not self._options.get_ssl_context:
            raise UnauthenticatedError(f"{self.address} requires TLS; pass credentials or ssl_context")
        if status >= HTTPStatus.TOO_MANY_REQUESTS:
            raise HTTPException(f"HTTP status {status}: {body[:200]!r}")
        with contextlib.suppress(ValueError, TypeError):
            if status == HTTPStatus.OK:
                identity = dict(json.loads(body))
                members = identity.get("members") or []
                names = [member["name"] for member in members if member.get("http_address") == self.address]
                self._is_member_address = names == [identity.get("name")]
                return identity
        return {}

    def _send_query(self, connection: HTTPConnection, target: str) -> tuple[int, bytes]:
        connection.request("GET", target)
        with connection.getresponse() as response:
            if connection.sock is not None:
                self._check_user(connection.sock)
            self.record_response(response)
            return response.status, response.read()

    def _check_user(self, connection_socket: socket.socket | None) -> None:
        if connection_socket and not (self._options.get_ssl_context or self._options.is_insecure):
            check_server_user(connection_socket)

    def disconnect(self) -> None:
        """End the idle and dormant connections, lock waits and watches. Other requests complete."""
        for dormant in self._take_dormant_connections():
            dormant.connection.close()
        self.close_idle_connections()
        self.interrupt_waits()

    def close_idle_connections(self) -> None:
        while connection := self._take_idle_connection():
            connection.close()

    def has_waits(self) -> bool:
        return bool(self._waiting_sockets)

    def interrupt_waits(self) -> None:
        """Make lock waits and watches on this replica fail, so that they move to another one."""
        with self._mutex:
            for waiting_socket in self._waiting_sockets.copy():
                interrupt_socket(waiting_socket)

    def close(self) -> None:
        with self._mutex:
            self._is_closed = True
        self.disconnect()


def interrupt_socket(blocked_socket: socket.socket) -> None:
    """End a read that blocks in another thread."""
    with contextlib.suppress(OSError):
        # SSLSocket.shutdown would also discard the TLS state that the reader is using.
        socket.socket.shutdown(blocked_socket, socket.SHUT_RDWR)

"""The connection pool of one replica."""

import asyncio
import contextlib
import json
import ssl
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from http import HTTPStatus
from urllib.parse import urlsplit

from ._clock import read_clock
from ._connection import Connection
from ._errors import UnauthenticatedError, UnavailableError
from ._http import HttpResponse, ProtocolError
from ._local_user import check_server_user
from ._models import Json
from ._mutexes import create_mutex
from ._runtime import Event, Runtime
from ._sockets import Dialer, read_tcp_state, set_keepalive

_MAX_IDLE_CONNECTIONS = 64
_MAX_DORMANT_CONNECTIONS = 3
# It exceeds the outages that a session survives. A bound is needed because a proxy also acknowledges.
_MAX_DORMANCY_SECONDS = 57.0
_SHEDDING_HEADER = "lockcell-shedding"


@dataclass(frozen=True)
class ConnectionOptions:
    runtime: Runtime
    # Returns the context for a new connection. None without TLS.
    get_ssl_context: Callable[[], ssl.SSLContext] | None = None
    # Permits the loopback ports of other users.
    is_insecure: bool = False
    # Returns a new object after each call of get_ssl_context that fell back to the previous TLS files.
    get_last_reload_error: Callable[[], OSError | None] = lambda: None


@dataclass(frozen=True)
class _DormantConnection:
    """A connection whose request has timed out or was cancelled. Reusing it later saves a handshake."""

    connection: Connection
    expires_at: float
    has_renewal: bool
    # False if the dial has timed out. The connection then only shows when the member responds again.
    is_established: bool


class Endpoint:
    """Lends keep-alive connections to one replica. Safe for concurrent use.

    `check_cell` gets the replica's identity and a timeout before a new connection is lent, and can raise.
    """

    def __init__(
        self,
        address: str,
        options: ConnectionOptions,
        check_cell: Callable[["Endpoint", Json, float], Awaitable[None]],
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
        # A standby member serves only after its promotion.
        self.is_standby_member = False
        # The members that advertise the address, and the one that has last answered there.
        self._advertiser_names: list[str] = []
        self._answered_name: str | None = None
        self._dialer = Dialer(options.runtime, url.hostname, url.port)
        self._host, self._options = url.hostname, options
        self._check_cell = check_cell
        self._mutex = create_mutex()
        self._idle_connections: list[Connection] = []
        self._dormant_connections: list[_DormantConnection] = []
        self._waiting_connections: set[Connection] = set()
        self._is_closed = False
        # That of the latest dial for a renewal.
        self._renewal_dial_ended = Event(options.runtime)
        self._renewal_dial_ended.set()

    @property
    def round_trip_seconds(self) -> float:
        return self._dialer.round_trip_seconds

    @property
    def _is_member_address(self) -> bool:
        """Whether the address belongs to one member, and is therefore no load balancer."""
        names = self._advertiser_names
        return len(names) == 1 and self._answered_name in (None, names[0])

    async def borrow_connection(self, timeout: float, wait: float, is_renewal: bool = False) -> "Loan":
        """Return a context manager for an open connection.

        Reads may take `wait` seconds more than `timeout`; interrupt_waits() ends such reads early.
        """
        if not self._idle_connections:
            self.recover_connections()
        if is_renewal:
            connection = await self._get_renewal_connection(timeout)
        else:
            connection = self._take_idle_connection() or await self._connect(timeout, is_renewal=False)
        connection.timeout = timeout + wait
        loan = Loan(self, connection, wait > 0, is_renewal)
        if loan.is_waiting:
            with self._mutex:
                self._waiting_connections.add(connection)
        if self._is_closed:
            self.end_loan(loan, None)
            raise ConnectionAbortedError("the client is closed")
        return loan

    def end_loan(self, loan: "Loan", error: BaseException | None) -> None:
        """Keep the connection if it is open, and its response is complete or only late."""
        connection = loan.connection
        is_reusable = error is None and not connection.is_closed
        is_late = isinstance(error, TimeoutError | asyncio.CancelledError) and connection.awaits_response
        # The close of a connection ends its lock wait or watch.
        is_dormant = is_late and not loan.is_waiting
        if loan.is_waiting:
            with self._mutex:
                self._waiting_connections.discard(connection)
        if is_reusable and len(self._idle_connections) < _MAX_IDLE_CONNECTIONS:
            self._idle_connections.append(connection)
        elif is_dormant:
            self._keep_dormant(connection, loan.is_renewal, is_established=True)
        else:
            connection.close()
        if self._is_closed:
            self.disconnect()

    def _keep_dormant(self, connection: Connection, has_renewal: bool, is_established: bool) -> None:
        if len(self._dormant_connections) >= _MAX_DORMANT_CONNECTIONS:
            connection.close()
            return
        set_keepalive(connection.socket, True)
        expires_at = read_clock() + _MAX_DORMANCY_SECONDS
        with self._mutex:
            self._dormant_connections.append(
                _DormantConnection(connection, expires_at, has_renewal, is_established)
            )
        if self._is_closed:
            self.disconnect()

    def recover_connections(self) -> bool:
        """Make the dormant connections idle whose response has arrived. Return whether one was a success."""
        with self._mutex:  # Another thread must not miss the connections that this one polls.
            results = [self._poll_dormant(dormant) for dormant in self._take_dormant_connections()]
        if self._is_closed:
            self.disconnect()
        return any(results)

    def _poll_dormant(self, dormant: _DormantConnection) -> bool:
        """Make the connection dormant again, idle or closed. Return whether its response was a success."""
        connection, response = dormant.connection, None
        with contextlib.suppress(OSError, ProtocolError):
            response = connection.poll_response() if dormant.is_established else None
            is_answered = response is not None if dormant.is_established else connection.has_input()
            if not is_answered and read_clock() < dormant.expires_at:
                self._dormant_connections.append(dormant)
                return False
        if response and response.keeps_connection:
            set_keepalive(connection.socket, False)
            self._idle_connections.append(connection)
        else:
            connection.close()
        return response is not None and response.status < HTTPStatus.TOO_MANY_REQUESTS

    def _take_dormant_connections(self) -> list[_DormantConnection]:
        with self._mutex:
            taken, self._dormant_connections = self._dormant_connections, []
        return taken

    def has_idle_connection(self) -> bool:
        return bool(self._idle_connections)

    def holds_renewal(self) -> bool:
        """Return whether the member has not answered a renewal or its dial, so that a dial is useless."""
        self.recover_connections()
        with self._mutex:
            return self._is_member_address and any(
                dormant.has_renewal and read_tcp_state(dormant.connection.socket).is_acknowledged
                for dormant in self._dormant_connections
            )

    def record_members(self, members: list[Json]) -> None:
        self._advertiser_names = [
            member["name"] for member in members if member.get("http_address") == self.address
        ]

    def record_response(self, connection: Connection, response: HttpResponse) -> None:
        self.is_shedding = _SHEDDING_HEADER in response.headers
        if not response.keeps_connection:
            connection.close()

    def _take_idle_connection(self) -> Connection | None:
        try:
            return self._idle_connections.pop()
        except IndexError:
            return None

    async def _get_renewal_connection(self, timeout: float) -> Connection:
        """Dials are what an outage costs, so a renewal first awaits the result of another one's dial."""
        shares_dial = self._is_member_address and not self._idle_connections
        if shares_dial and not await self._renewal_dial_ended.wait(timeout):
            raise TimeoutError("timed out")
        if self.holds_renewal():
            raise UnavailableError("the replica has not answered an earlier renewal")
        if connection := self._take_idle_connection():
            return connection
        self._renewal_dial_ended = dial_ended = Event(self._options.runtime)
        try:
            return await self._connect(timeout, is_renewal=True)
        finally:
            dial_ended.set()

    async def _connect(self, timeout: float, is_renewal: bool) -> Connection:
        connection = await self._dial(timeout, is_renewal)
        try:
            await self._check_cell(self, await self._request_identity(connection), timeout)
            if connection.is_closed:  # A proxy has closed it after one response.
                connection = await self._dial(timeout)
                await self._check_user(connection)
        except BaseException as error:
            self._abandon_dial(connection, error, is_renewal)
            raise
        return connection

    def _abandon_dial(self, connection: Connection, error: BaseException, is_renewal: bool) -> None:
        if is_renewal and self._is_member_address and isinstance(error, TimeoutError):
            self._keep_dormant(connection, has_renewal=True, is_established=False)
        else:
            connection.close()

    async def _dial(self, timeout: float, is_renewal: bool = False) -> Connection:
        context = self._options.get_ssl_context() if self._options.get_ssl_context else None
        connection = Connection(
            self._options.runtime, await self._dialer.connect(timeout), self.address, timeout
        )
        try:
            if context:
                await connection.start_tls(context, self._host)
        except BaseException as error:
            self._abandon_dial(connection, error, is_renewal)
            raise
        return connection

    async def probe_identity(self, timeout: float) -> Json:
        """Return the replica's identity, whichever cell it belongs to."""
        with contextlib.closing(await self._dial(timeout)) as connection:
            return await self._request_identity(connection)

    async def fetch_identity(self, timeout: float) -> Json:
        """Return the identity of a replica of the client's cell."""
        with await self.borrow_connection(timeout, wait=0) as connection:
            identity = await self._request_identity(connection)
            await self._check_cell(self, identity, timeout)
            return identity

    async def _request_identity(self, connection: Connection) -> Json:
        """Return the body of /v1/discovery, or an empty object if that is denied.

        It fails before any path or content is sent unencrypted to a replica that expects TLS.
        """
        await connection.send_request("GET", "/v1/discovery", {})
        try:
            head = await connection.read_head()
        except ConnectionResetError as error:
            raise ConnectionResetError(f"{error}; check that the address is one of --listen-http") from error
        if head.keeps_connection:
            await self._check_user(connection)
        response = await connection.read_response()
        self.record_response(connection, response)
        status, body = response.status, response.body
        if status == HTTPStatus.BAD_REQUEST and not self._options.get_ssl_context:
            raise UnauthenticatedError(f"{self.address} requires TLS; pass credentials or ssl_context")
        if status >= HTTPStatus.TOO_MANY_REQUESTS:
            raise ProtocolError(f"HTTP status {status}: {body[:200]!r}")
        with contextlib.suppress(ValueError, TypeError):
            if status == HTTPStatus.OK:
                identity = dict(json.loads(body))
                self._answered_name = identity.get("name")
                return identity
        return {}

    async def _check_user(self, connection: Connection) -> None:
        if not (self._options.get_ssl_context or self._options.is_insecure):
            await check_server_user(self._options.runtime, connection.socket, connection.timeout)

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
        return bool(self._waiting_connections)

    def interrupt_waits(self) -> None:
        """Make lock waits and watches on this replica fail, so that they move to another one."""
        with self._mutex:
            for connection in self._waiting_connections.copy():
                connection.interrupt()

    def close(self) -> None:
        with self._mutex:
            self._is_closed = True
        self.disconnect()


@dataclass(slots=True)
class Loan:
    """The use of a connection. As a context manager it returns the connection to its endpoint."""

    endpoint: Endpoint
    connection: Connection
    is_waiting: bool
    is_renewal: bool

    def __enter__(self) -> Connection:
        return self.connection

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        self.endpoint.end_loan(self, error)

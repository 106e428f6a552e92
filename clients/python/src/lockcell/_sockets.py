"""Opens TCP connections. Only the first connection to a host name needs the resolver."""

import contextlib
import os
import socket
import struct
import sys
import threading
import time
from collections import deque
from dataclasses import dataclass
from ipaddress import ip_address

from ._runtime import Event, Runtime

# How long after the start of a lookup a connection waits for it, although there is an earlier answer.
# With a healthy resolver, a name that has moved is thus followed at once.
_PROMPT_LOOKUP_SECONDS = 0.1
# Without it, Linux retransmits to a vanished machine for 15 minutes. The replicas use the same value.
_USER_TIMEOUT_MS = 60_000
# The fields tcpi_retransmits, tcpi_probes and tcpi_rtt of Linux's struct tcp_info.
_TCP_INFO = struct.Struct("2xBB64xI")
_KEEPALIVE_INTERVAL_SECONDS = 1
_ROUND_TRIP_SAMPLE_COUNT = 8


@dataclass(frozen=True)
class TcpState:
    """What the kernel knows about a connection. Unlike a latency, no busy process affects it."""

    # No packet's acknowledgement has timed out.
    is_acknowledged: bool = False
    # 0 if it is unknown.
    round_trip_seconds: float = 0.0


def read_tcp_state(connected: socket.socket) -> TcpState:
    """Return the default state on other systems than Linux."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            info = connected.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            retransmit_count, probe_count, round_trip_us = _TCP_INFO.unpack(info)
            return TcpState(retransmit_count == 0 and probe_count <= 1, round_trip_us / 1e6)
    return TcpState()


def set_keepalive(connected: socket.socket, is_enabled: bool) -> None:
    """A paused process pays nothing for keepalives, and a restarted machine answers them with a reset."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # The next read reports a connection that has ended.
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                connected.setsockopt(socket.IPPROTO_TCP, option, _KEEPALIVE_INTERVAL_SECONDS)
            connected.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, is_enabled)


class _Lookup:
    def __init__(self, runtime: Runtime) -> None:
        self.started_at = time.monotonic()
        self.ended = Event(runtime)
        self.error: Exception | None = None


class Dialer:
    """Connects to one host and port. Safe for concurrent use.

    A host name is looked up at once and for each connection, on a thread that no timeout cancels. If the
    resolver fails or is slow, a connection uses the last answer.
    """

    def __init__(self, runtime: Runtime, host: str, port: int) -> None:
        self._runtime, self._host, self._port = runtime, host, port
        is_name = _is_host_name(host)
        self._addresses = [] if is_name else [host]
        self._connected_address: str | None = None
        # The least round trip of the latest connections, or 0.
        self.round_trip_seconds = 0.0
        self._round_trips: deque[float] = deque(maxlen=_ROUND_TRIP_SAMPLE_COUNT)
        self._lookup = self._start_lookup() if is_name else None

    def _start_lookup(self) -> _Lookup:
        lookup = _Lookup(self._runtime)
        thread = threading.Thread(
            target=self._run_lookup, args=(lookup,), name="lockcell-lookup", daemon=True
        )
        try:
            thread.start()
        except RuntimeError:  # The process is at its thread limit, or its main thread has returned.
            self._run_lookup(lookup)
        return lookup

    def _run_lookup(self, lookup: _Lookup) -> None:
        try:
            answers = socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM)
            self._addresses = [_format_address(answer[4]) for answer in answers]
        except (OSError, UnicodeError) as error:
            lookup.error = error
        finally:
            lookup.ended.set()

    async def _resolve_host(self, timeout: float) -> list[str]:
        """Return at least one address, in the order in which to try them."""
        lookup = self._lookup
        if lookup is None:
            return self._addresses
        if lookup.ended.is_set():
            lookup = self._lookup = self._start_lookup()
        if self._addresses:
            timeout = lookup.started_at + _PROMPT_LOOKUP_SECONDS - time.monotonic()
        if await lookup.ended.wait(timeout) and lookup.error is None:
            return self._addresses  # A name server can balance load by their order.
        if not self._addresses:
            raise lookup.error or TimeoutError(f"the lookup of {self._host} has timed out")
        return sorted(self._addresses, key=lambda address: address != self._connected_address)

    async def connect(self, timeout: float) -> socket.socket:
        """Return a non-blocking socket. The lookup and each address have `timeout` seconds."""
        *first_addresses, last_address = await self._resolve_host(timeout)
        for address in first_addresses:
            with contextlib.suppress(OSError):
                return await self._connect_to(address, timeout)
        return await self._connect_to(last_address, timeout)

    async def _connect_to(self, address: str, timeout: float) -> socket.socket:
        family, kind, protocol, _, socket_address = socket.getaddrinfo(
            address, self._port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST
        )[0]
        connected = socket.socket(family, kind, protocol)
        try:
            await self._complete_dial(connected, socket_address, timeout)
        except BaseException:
            connected.close()
            raise
        self._connected_address = address
        self._round_trips.append(read_tcp_state(connected).round_trip_seconds)
        self.round_trip_seconds = min(self._round_trips.copy())
        with contextlib.suppress(OSError):  # The first request reports a connection that has ended.
            connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if hasattr(socket, "TCP_USER_TIMEOUT"):
                connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _USER_TIMEOUT_MS)
        return connected

    async def _complete_dial(
        self, dialing: socket.socket, address: tuple[object, ...], timeout: float
    ) -> None:
        dialing.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            dialing.connect(address)
        if not await self._runtime.create_poller(dialing.fileno()).wait_writable(timeout):
            raise TimeoutError("timed out")
        if error_number := dialing.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error_number, os.strerror(error_number))


def _format_address(socket_address: tuple[object, ...]) -> str:
    """Return the IP address in a result of getaddrinfo, with the scope ID of a link-local IPv6 address."""
    host, _, *ipv6_fields = socket_address
    return f"{host}%{ipv6_fields[-1]}" if ipv6_fields and ipv6_fields[-1] else str(host)


def _is_host_name(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return True
    return False

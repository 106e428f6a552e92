"""One HTTP connection, over a non-blocking socket."""

import contextlib
import socket
import ssl
import time
from collections.abc import Callable, Mapping
from typing import TypeVar

from ._http import HttpResponse, ResponseParser, encode_request
from ._runtime import Runtime

_READ_BYTES = 64 << 10
_NOT_READY_ERRORS = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

_Result = TypeVar("_Result")


class Connection:
    """It has one user at a time. A read that has timed out or was cancelled can be repeated."""

    def __init__(self, runtime: Runtime, connected: socket.socket, address: str, timeout: float) -> None:
        self.socket = connected
        # The seconds for which the peer may be silent.
        self.timeout = timeout
        self.is_closed = False
        # A whole request was sent, and its response has not been read to the end.
        self.awaits_response = False
        self._address = address
        self._poller = runtime.create_poller(connected.fileno())
        self._parser = ResponseParser()
        self._read_error: OSError | None = None
        # It outlasts a cancelled read, so that a series of short reads also notices a silent peer.
        self._silence_deadline: float | None = None

    async def start_tls(self, context: ssl.SSLContext, host: str) -> None:
        encrypted = context.wrap_socket(self.socket, server_hostname=host, do_handshake_on_connect=False)
        self.socket = encrypted
        await self._call_when_ready(encrypted.do_handshake)

    async def send_request(
        self, method: str, target: str, headers: Mapping[str, str], body: bytes | None = None
    ) -> None:
        data = encode_request(method, target, self._address, headers, body)
        try:
            sent_bytes = self.socket.send(data)
        except _NOT_READY_ERRORS:
            sent_bytes = 0
        while sent_bytes < len(data):
            sent_bytes += await self._call_when_ready(self.socket.send, memoryview(data)[sent_bytes:])
        self.awaits_response = True

    async def read_response(self) -> HttpResponse:
        while (response := self._parser.parse_response()) is None:
            await self._receive()
        self.awaits_response = False
        return response

    async def read_head(self) -> HttpResponse:
        while (response := self._parser.parse_head()) is None:
            await self._receive()
        return response

    async def read_body_part(self) -> bytes:
        """Follows read_head(). Return b"" at the end of the body."""
        while (part := self._parser.parse_body_part()) is None:
            await self._receive()
        return part

    def poll_response(self) -> HttpResponse | None:
        """Return the response if all of it has arrived."""
        while (response := self._parser.parse_response()) is None:
            self._check_not_ended()
            if not self._read_available():
                return None
        self.awaits_response = False
        return response

    def has_input(self) -> bool:
        """Return whether data or the end of the stream is unread. This continues no TLS handshake."""
        try:
            socket.socket.recv(self.socket, 1, socket.MSG_PEEK)
        except BlockingIOError:
            return False
        return True

    def interrupt(self) -> None:
        """End the read of another thread or task."""
        with contextlib.suppress(OSError):
            # SSLSocket.shutdown would also discard the TLS state that the reader is using.
            socket.socket.shutdown(self.socket, socket.SHUT_RDWR)

    def close(self) -> None:
        self.is_closed = True
        self._poller.close()
        self.socket.close()

    async def _call_when_ready(self, operation: Callable[..., _Result], *arguments: object) -> _Result:
        while True:
            try:
                return operation(*arguments)
            except _NOT_READY_ERRORS as error:
                needs_read = isinstance(error, ssl.SSLWantReadError)
            if needs_read:
                is_ready = await self._poller.wait_readable(lambda: not self.is_closed, self.timeout)
            else:
                is_ready = await self._poller.wait_writable(self.timeout)
            if not is_ready:
                raise TimeoutError("timed out")

    async def _receive(self) -> None:
        self._check_not_ended()
        now = time.monotonic()
        self._silence_deadline = self._silence_deadline or now + self.timeout
        is_read = await self._poller.wait_readable(self._read_available, self._silence_deadline - now)
        # After a pause of this process, the timeout can precede the event of the socket.
        if not (is_read or self._read_available()):
            self._silence_deadline = None
            raise TimeoutError("timed out")

    def _read_available(self) -> bool:
        """Return False if nothing has arrived. A read takes a whole TLS record, so none stays half read."""
        try:
            data = self.socket.recv(_READ_BYTES)
        except _NOT_READY_ERRORS:
            return False
        except OSError as error:
            self._read_error = error
            return True
        self._parser.buffer += data
        self._parser.is_at_end = not data
        self._silence_deadline = None
        return True

    def _check_not_ended(self) -> None:
        if self._read_error:
            raise self._read_error
        if self._parser.is_at_end:
            raise ConnectionResetError("the connection was closed before the end of the response")

"""Watches over server-sent events."""

import asyncio
import json
import math
import threading
import weakref
from collections import deque
from http import HTTPStatus
from typing import Self

from ._clock import read_clock
from ._endpoint import Endpoint, Loan
from ._errors import HistoryCompactedError, UnavailableError, parse_error
from ._models import Event, parse_event
from ._transport import RETRYABLE_ERRORS, Transport, build_target, check_status, encode_cell_id

# A replica writes to an idle stream at this interval. A longer silence means that it has failed.
_HEARTBEAT_INTERVAL_SECONDS = 5.0


class _Stream:
    """The body of one response. A read that was cancelled can be repeated."""

    def __init__(self, loan: Loan) -> None:
        self.loan = loan
        # It also closes the connection of a watch that the application has dropped.
        self.close = weakref.finalize(self, _close_connection, loan)
        self.close.atexit = False  # type: ignore[misc, unused-ignore]  # Its stub may be wrong.
        self._lines: deque[bytes] = deque()
        self._incomplete_line = b""
        self._events: list[Event] = []
        self._event_id: str | None = None

    async def read_revision(self) -> tuple[list[Event], str]:
        """Return the events up to the next event ID, and that ID."""
        while True:
            while not self._lines:
                part = await self.loan.connection.read_body_part()
                if not part:
                    raise ConnectionResetError("the event stream ended")
                *lines, self._incomplete_line = (self._incomplete_line + part).split(b"\n")
                self._lines.extend(lines)
            line = self._lines.popleft()
            field, _, value = line.decode().partition(": ")
            if field == "id":
                self._event_id = value
            elif field == "data":
                body = json.loads(value)
                if body["type"] == "error":
                    raise parse_error(body)
                self._events.append(parse_event(body))
            elif not line and self._event_id:
                revision = self._events, self._event_id
                self._events, self._event_id = [], None
                return revision


def _close_connection(loan: Loan) -> None:
    with loan as connection:
        connection.close()


class Watch:
    """An asynchronous iterator over events, from Client.watch(). As a context manager it closes itself.

    When a replica fails, the watch resumes on another one, and no event is lost or repeated. If none
    answers within the client's timeout, anext() raises UnavailableError and can be called again, as it can
    after a cancellation. One task may iterate while another calls close().
    """

    def __init__(
        self, transport: Transport, path: str, after_revision: int | None, recursive: bool, locks: bool
    ) -> None:
        self._transport = transport
        self._target = build_target(
            "watch", path, after_revision=after_revision, recursive=recursive, locks=locks
        )
        self._last_event_id: str | None = None
        # The cell to which `after_revision` and the event IDs refer.
        self._cell_id = None if after_revision is None else transport.cell_id
        self._events: deque[Event] = deque()
        self._stream: _Stream | None = None
        self._reader_lock = transport.runtime.create_lock()
        # The owner of _reader_lock has it too. Otherwise only _stop() takes it, and never waits with it.
        self._stream_mutex = threading.Lock()
        self._is_closed = False

    async def _open(self) -> Self:
        """The first block has the starting cursor, so every change after this call is reported."""
        try:
            await self._receive()
        except BaseException:
            self._stop()
            raise
        return self

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        event = await self._take_event()
        if event is None:
            raise StopAsyncIteration
        return event

    async def close(self) -> None:
        """End the iteration."""
        self._stop()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self._stop()

    def _stop(self) -> None:
        if self._transport.is_inherited:
            return
        self._is_closed = True
        if stream := self._stream:
            stream.loan.connection.interrupt()
        # A read in progress, which a signal handler may have interrupted, closes the stream itself.
        if self._stream_mutex.acquire(blocking=False):
            try:
                self._close_stream()
            finally:
                self._stream_mutex.release()

    async def _take_event(self) -> Event | None:
        """Return None at the end of the iteration."""
        self._transport.check_not_inherited()
        try:
            return await self._reader_lock.run(self._read_event, math.inf)
        except UnavailableError:
            if not self._has_ended():
                raise
        finally:
            if self._has_ended():
                self._stop()
        return None

    async def _read_event(self) -> Event | None:
        with self._stream_mutex:
            while not self._has_ended():
                if self._events:
                    return self._events.popleft()
                await self._receive()
        return None

    async def _take_revision(self) -> list[Event]:
        """Return the remaining events of the next revision, or none at the end of the iteration."""
        event = await self._take_event()
        if event is None:
            return []
        events = [event, *self._events]
        self._events.clear()
        return events

    def _has_ended(self) -> bool:
        return self._is_closed or self._transport.is_closed

    async def _receive(self) -> None:
        stream = self._stream
        if stream is None:
            await self._transport.retry(self._open_stream, read_clock() + self._transport.timeout)
            return
        try:
            await self._read_revision(stream)
        except RETRYABLE_ERRORS as error:
            if not self._has_ended():
                self._transport.report_failure(stream.loan.endpoint, error)

    async def _open_stream(self, endpoint: Endpoint, timeout: float) -> None:
        if self._is_closed:
            return
        headers = {"Last-Event-ID": self._last_event_id} if self._last_event_id else {}
        stream = _Stream(await endpoint.borrow_connection(timeout, _HEARTBEAT_INTERVAL_SECONDS))
        try:
            connection, cell_id = stream.loan.connection, self._transport.cell_id
            if self._cell_id not in (None, cell_id):
                raise HistoryCompactedError(f"the restored cell {cell_id} has replaced cell {self._cell_id}")
            await connection.send_request("GET", self._target, headers | encode_cell_id(cell_id))
            if (await connection.read_head()).status != HTTPStatus.OK:
                response = await connection.read_response()
                check_status(response.status, response.body)
        except BaseException:
            stream.close()
            raise
        self._cell_id, self._stream = cell_id, stream
        await self._read_revision(stream)

    async def _read_revision(self, stream: _Stream) -> None:
        """After an error, the events of an incomplete revision are discarded with their stream."""
        try:
            events, self._last_event_id = await stream.read_revision()
        except asyncio.CancelledError:
            raise
        except BaseException:
            self._close_stream()
            raise
        self._events.extend(events)

    def _close_stream(self) -> None:
        stream, self._stream = self._stream, None
        if stream:
            stream.close()


async def open_watch(
    transport: Transport, path: str, after_revision: int | None, *, recursive: bool, locks: bool
) -> Watch:
    return await Watch(transport, path, after_revision, recursive, locks)._open()

"""Watches over server-sent events."""

import contextlib
import itertools
import json
import socket
import threading
from collections import deque
from dataclasses import dataclass
from http import HTTPStatus
from http.client import HTTPResponse
from typing import Self

from ._clock import read_clock
from ._endpoint import Endpoint, interrupt_socket
from ._errors import HistoryCompactedError, UnavailableError, parse_error
from ._models import Event, parse_event
from ._transport import RETRYABLE_ERRORS, Transport, build_target, check_status, encode_cell_id

# A replica writes to an idle stream at this interval. A longer silence means that it has failed.
_HEARTBEAT_INTERVAL_SECONDS = 5.0


@dataclass(frozen=True)
class _Stream:
    endpoint: Endpoint
    connection_socket: socket.socket
    response: HTTPResponse
    resources: contextlib.ExitStack


class Watch:
    """An iterator over events, from Client.watch(). As a context manager it closes itself.

    When a replica fails, the watch resumes on another one, and no event is lost or repeated. If none
    answers within the client's timeout, next() raises UnavailableError and can be called again. One
    thread may iterate while another, or a signal handler, calls close().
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
        self._reader_mutex = threading.Lock()
        self._is_closed = False
        # The first block has the starting cursor, so every change after this constructor is reported.
        self._transport.retry(self._open_stream, read_clock() + transport.timeout)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        self._transport.check_not_inherited()
        try:
            with self._reader_mutex:
                while not self._has_ended():
                    if self._events:
                        return self._events.popleft()
                    self._receive()
        except UnavailableError:
            if not self._has_ended():
                raise
        finally:
            if self._has_ended():
                self.close()
        raise StopIteration

    def close(self) -> None:
        """End the iteration."""
        if self._transport.is_inherited:
            return
        self._is_closed = True
        if stream := self._stream:
            interrupt_socket(stream.connection_socket)
        # A call of next() in progress, which a signal handler may have interrupted, closes the stream itself.
        if self._reader_mutex.acquire(blocking=False):
            try:
                self._close_stream()
            finally:
                self._reader_mutex.release()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _take_revision(self) -> list[Event]:
        """Return the remaining events of the next revision, or none at the end of the iteration."""
        events = list(itertools.islice(self, 1))
        while events and self._events:
            events.append(self._events.popleft())
        return events

    def _has_ended(self) -> bool:
        return self._is_closed or self._transport.is_closed

    def _receive(self) -> None:
        stream = self._stream
        if stream is None:
            self._transport.retry(self._open_stream, read_clock() + self._transport.timeout)
            return
        try:
            self._read_revision(stream)
        except RETRYABLE_ERRORS as error:
            if not self._has_ended():
                self._transport.report_failure(stream.endpoint, error)

    def _open_stream(self, endpoint: Endpoint, timeout: float) -> None:
        if self._is_closed:
            return
        headers = {"Last-Event-ID": self._last_event_id} if self._last_event_id else {}
        with contextlib.ExitStack() as resources:
            connection = resources.enter_context(
                endpoint.borrow_connection(timeout, _HEARTBEAT_INTERVAL_SECONDS)
            )
            connection_socket = connection.sock
            resources.callback(connection.close)
            cell_id = self._transport.cell_id
            if self._cell_id not in (None, cell_id):
                raise HistoryCompactedError(f"the restored cell {cell_id} has replaced cell {self._cell_id}")
            connection.request("GET", self._target, headers=headers | encode_cell_id(cell_id))
            response = resources.enter_context(connection.getresponse())
            if response.status != HTTPStatus.OK:
                check_status(response.status, response.read())
            self._cell_id = cell_id
            self._stream = _Stream(endpoint, connection_socket, response, resources.pop_all())
        self._read_revision(self._stream)

    def _read_revision(self, stream: _Stream) -> None:
        """Read up to the next event ID. The events of an incomplete revision are discarded."""
        try:
            events, self._last_event_id = _parse_revision(stream.response)
        except BaseException:
            self._close_stream()
            raise
        self._events.extend(events)

    def _close_stream(self) -> None:
        stream, self._stream = self._stream, None
        if stream:
            stream.resources.close()


def _parse_revision(response: HTTPResponse) -> tuple[list[Event], str]:
    events: list[Event] = []
    event_id = None
    while (line := response.readline()).endswith(b"\n"):
        field, _, value = line.decode().removesuffix("\n").partition(": ")
        if field == "id":
            event_id = value
        elif field == "data":
            body = json.loads(value)
            if body["type"] == "error":
                raise parse_error(body)
            events.append(parse_event(body))
        elif line == b"\n" and event_id:
            return events, event_id
    raise ConnectionResetError("the event stream ended")

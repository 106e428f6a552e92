"""Waits that do not defer signal handlers.

Python runs a handler only on the main thread, between two bytecodes. A signal that reaches another thread, or
that arrives just before a wait begins, does not end that wait. The main thread therefore waits in slices.
"""

import io
import operator
import select
import socket
import ssl
import threading
import time
from collections.abc import Callable
from http.client import HTTPResponse
from typing import TYPE_CHECKING, Any

from ._mutexes import create_mutex

_SLICE_SECONDS = 0.1


def _is_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


def _limit_timeout(timeout: float | None) -> float:
    limit = _SLICE_SECONDS if _is_main_thread() else threading.TIMEOUT_MAX
    return limit if timeout is None else max(0.0, min(timeout, limit))


def wait_in_slices(wait: Callable[[float], object], timeout: float | None) -> bool:
    """Call `wait` with a timeout until its result is true. Return False if `timeout` passes first."""
    deadline = time.monotonic() + (float("inf") if timeout is None else timeout)
    while not wait(_limit_timeout(deadline - time.monotonic())):
        if time.monotonic() >= deadline:
            return False
    return True


class Condition(threading.Condition):
    """A condition whose wait() can return early. wait_for() keeps its contract."""

    def __init__(self) -> None:
        self._mutex = create_mutex()
        super().__init__(self._mutex)

    if not TYPE_CHECKING:
        # The inherited methods are Python code, in which a KeyboardInterrupt would leave the mutex acquired.
        __enter__ = property(operator.attrgetter("_mutex.__enter__"))
        __exit__ = property(operator.attrgetter("_mutex.__exit__"))

    def wait(self, timeout: float | None = None) -> bool:
        return super().wait(_limit_timeout(timeout))


class Event:
    """Unlike threading.Event, it can be set by a signal handler that has interrupted wait()."""

    def __init__(self) -> None:
        self._changed = Condition()
        self._is_set = False

    def is_set(self) -> bool:
        return self._is_set

    def set(self) -> None:
        with self._changed:
            self._is_set = True
            self._changed.notify_all()

    def wait(self, timeout: float | None = None) -> bool:
        with self._changed:
            return self._changed.wait_for(self.is_set, timeout)


class _SlicedReader(io.RawIOBase):
    def __init__(self, source: socket.socket) -> None:
        self._socket = source
        self._file = source.makefile("rb", buffering=0)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        has_decrypted_data = isinstance(self._socket, ssl.SSLSocket) and self._socket.pending()
        if _is_main_thread() and not has_decrypted_data:
            poller = select.poll()
            poller.register(self._socket, select.POLLIN)
            if not wait_in_slices(lambda seconds: poller.poll(1000 * seconds), self._socket.gettimeout()):
                raise TimeoutError("timed out")
        return self._file.readinto(buffer)

    def close(self) -> None:
        self._file.close()
        super().close()


class NoResponseError(TimeoutError):
    """No byte of the response has arrived, so getresponse() can be called again."""


class SlicedResponse(HTTPResponse):
    """A response that waits for its data in slices."""

    def __init__(self, source: socket.socket, *arguments: Any, **options: Any) -> None:
        super().__init__(source, *arguments, **options)
        if hasattr(select, "poll"):  # Windows lacks it.
            self.fp.close()
            self.fp = io.BufferedReader(_SlicedReader(source))

    def begin(self) -> None:
        try:
            self.fp.peek(1)
        except TimeoutError:
            raise NoResponseError("timed out") from None
        super().begin()

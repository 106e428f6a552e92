"""The runtime of the threaded API, whose waits block and do not defer signal handlers.

Python runs a handler only on the main thread, between two bytecodes. A signal that reaches another thread, or
that arrives just before a wait begins, does not end that wait. The main thread therefore waits in slices.
"""

import operator
import select
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import TYPE_CHECKING, Any, TypeVar

from .._mutexes import create_mutex
from .._runtime import CallResult, Condition, Event, Limiter, LimiterTimeoutError, Poller, Runtime

_MAIN_THREAD_SLICE_SECONDS = 0.1
# poll() refuses a timeout above 24 days.
_OTHER_THREAD_SLICE_SECONDS = 86_400.0
_READABLE, _WRITABLE = getattr(select, "POLLIN", 1), getattr(select, "POLLOUT", 4)

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")


def run_blocking(awaitable: Awaitable[_Result]) -> _Result:
    """Run a coroutine that waits only through a ThreadRuntime, and is therefore never suspended."""
    try:
        next(awaitable.__await__())
    except StopIteration as stop:
        result: _Result = stop.value
        return result
    except RuntimeError as error:
        # A coroutine converts the StopIteration of a function of the application.
        if isinstance(error.__cause__, StopIteration) and str(error) == "coroutine raised StopIteration":
            raise error.__cause__ from None
        raise
    raise RuntimeError(f"{awaitable!r} was suspended, expected only blocking waits")


def _limit_timeout(timeout: float) -> float:
    is_main_thread = threading.get_ident() == threading.main_thread().ident
    limit = _MAIN_THREAD_SLICE_SECONDS if is_main_thread else _OTHER_THREAD_SLICE_SECONDS
    return max(0.0, min(timeout, limit))


def _wait_in_slices(wait: Callable[[float], object], timeout: float) -> bool:
    """Call `wait` with a timeout until its result is true. Return False if `timeout` passes first."""
    deadline = time.monotonic() + timeout
    while not wait(_limit_timeout(timeout)):
        timeout = deadline - time.monotonic()
        if timeout <= 0:
            return False
    return True


class _Condition(Condition):
    def __init__(self) -> None:
        self._mutex = create_mutex()
        self._condition = threading.Condition(self._mutex)

    if TYPE_CHECKING:

        def __enter__(self) -> object: ...

        def __exit__(self, *_: object) -> None: ...

    else:
        # In a method that is Python code, a KeyboardInterrupt would leave the mutex acquired.
        __enter__ = property(operator.attrgetter("_mutex.__enter__"))
        __exit__ = property(operator.attrgetter("_mutex.__exit__"))

    def notify_all(self) -> None:
        self._condition.notify_all()

    async def wait(self, timeout: float) -> None:
        self._condition.wait(_limit_timeout(timeout))


class _Lock(Limiter):
    def __init__(self) -> None:
        self._mutex = create_mutex()

    async def run(self, function: Callable[[], Awaitable[_Result]], timeout: float) -> _Result:
        try:
            if not _wait_in_slices(lambda seconds: self._mutex.acquire(timeout=seconds), timeout):
                raise LimiterTimeoutError
            return await function()
        finally:
            try:  # noqa: SIM105 - A KeyboardInterrupt in contextlib.suppress would skip the release.
                self._mutex.release()
            except RuntimeError:
                pass  # The wait has timed out or was interrupted.


class _Selection:
    """The part of a poll object that this module uses, for Windows, which has only select()."""

    def register(self, descriptor: int, events: int) -> None:
        self._lists = ([descriptor], []) if events == _READABLE else ([], [descriptor])

    def poll(self, timeout_ms: float) -> bool:
        read_list, write_list = self._lists  # The third list reports a failed dial.
        return any(select.select(read_list, write_list, write_list, timeout_ms / 1000))


class _Poller(Poller):
    def __init__(self, descriptor: int) -> None:
        self._polls = {events: getattr(select, "poll", _Selection)() for events in (_READABLE, _WRITABLE)}
        for events, poll in self._polls.items():
            poll.register(descriptor, events)

    async def wait_readable(self, read: Callable[[], bool], timeout: float) -> bool:
        return _wait_in_slices(
            lambda seconds: self._polls[_READABLE].poll(1000 * seconds) and read(), timeout
        )

    async def wait_writable(self, timeout: float) -> bool:
        return _wait_in_slices(lambda seconds: self._polls[_WRITABLE].poll(1000 * seconds), timeout)

    def close(self) -> None:
        pass


class ThreadRuntime(Runtime):
    def check_caller(self) -> None:
        pass

    def create_condition(self) -> Condition:
        return _Condition()

    def create_lock(self) -> Limiter:
        return _Lock()

    def create_request_limiter(self) -> Limiter:
        return Limiter()  # The number of the application's threads is the limit.

    def create_poller(self, descriptor: int) -> Poller:
        return _Poller(descriptor)

    def spawn(
        self, name: str, run: Callable[[], Awaitable[object]], on_exit: Callable[[], object] | None = None
    ) -> None:
        def run_thread() -> None:
            try:
                run_blocking(run())
            finally:
                if on_exit:
                    on_exit()

        threading.Thread(target=run_thread, name=name, daemon=True).start()

    async def call_function(
        self, function: Callable[[_Argument], object], argument: _Argument, stopped: Event | None = None
    ) -> CallResult:
        try:
            return CallResult(function(argument))
        except BaseException as error:
            return CallResult(error=error)

    def shield(self, coroutine: Coroutine[Any, Any, _Result]) -> Awaitable[_Result]:
        return coroutine

    async def finish_background_work(self, timeout: float) -> None:
        pass  # The threads end by themselves, and are daemons.

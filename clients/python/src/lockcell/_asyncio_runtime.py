"""The runtime of lockcell.aio."""

import asyncio
import contextlib
import inspect
import math
import threading
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from ._runtime import CallResult, Condition, Event, Limiter, LimiterTimeoutError, Poller, Runtime

_MAX_CONCURRENT_REQUESTS = 32

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")


def _resolve_waiter(waiter: asyncio.Future[bool], is_ready: bool) -> None:
    if not waiter.done():
        waiter.set_result(is_ready)


async def _await_waiter(waiter: asyncio.Future[bool], timeout: float) -> bool:
    """Return the result of `waiter`, or False after `timeout` seconds."""
    if timeout == math.inf:
        return await waiter
    timer = waiter.get_loop().call_later(timeout, _resolve_waiter, waiter, False)
    try:
        return await waiter
    finally:
        timer.cancel()


class _Condition(Condition):
    """It needs no mutex, because a notification takes effect between two steps of the event loop."""

    def __init__(self, runtime: "AsyncioRuntime") -> None:
        self._runtime = runtime
        self._waiters: dict[asyncio.Future[bool], None] = {}  # An ordered set.

    def __enter__(self) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        pass

    def notify_all(self) -> None:
        self._runtime.schedule_callback(self._wake_waiters)

    async def wait(self, timeout: float) -> None:
        waiter = self._runtime.get_loop().create_future()
        self._waiters[waiter] = None
        self._runtime.waiters.add(waiter)
        try:
            await _await_waiter(waiter, timeout)
        finally:
            del self._waiters[waiter]
            self._runtime.waiters.remove(waiter)

    def _wake_waiters(self) -> None:
        for waiter in self._waiters:
            _resolve_waiter(waiter, True)


class _Semaphore(Limiter):
    """asyncio.Semaphore with asyncio.timeout() costs more than the request that waits for it."""

    def __init__(self, limit: int) -> None:
        self._free_count = limit
        self._waiters: deque[asyncio.Future[bool]] = deque()

    async def run(self, function: Callable[[], Awaitable[_Result]], timeout: float) -> _Result:
        if self._free_count > 0:
            self._free_count -= 1
        else:
            waiter = asyncio.get_running_loop().create_future()
            self._waiters.append(waiter)
            try:
                if not await _await_waiter(waiter, timeout):
                    raise LimiterTimeoutError
            except asyncio.CancelledError:
                waiter.cancel()
                if not waiter.cancelled() and waiter.result():
                    self._release()
                raise
        try:
            return await function()
        finally:
            self._release()

    def _release(self) -> None:
        while self._waiters:
            waiter = self._waiters.popleft()
            if not waiter.done():
                waiter.set_result(True)
                return
        self._free_count += 1


class _Poller(Poller):
    """The socket stays registered between two responses, which saves two system calls for each."""

    def __init__(self, loop: asyncio.AbstractEventLoop, descriptor: int) -> None:
        self._loop, self._descriptor = loop, descriptor
        self._is_registered = False
        self._waiter: asyncio.Future[bool] | None = None
        # It refers to the socket, whose descriptor the garbage collector must not close while registered.
        self._read: Callable[[], bool] = bool

    async def wait_readable(self, read: Callable[[], bool], timeout: float) -> bool:
        self._waiter, self._read = self._loop.create_future(), read
        if not self._is_registered:
            self._loop.add_reader(self._descriptor, self._handle_readable)
            self._is_registered = True
        return await _await_waiter(self._waiter, timeout)

    async def wait_writable(self, timeout: float) -> bool:
        waiter = self._loop.create_future()
        self._loop.add_writer(self._descriptor, _resolve_waiter, waiter, True)
        try:
            return await _await_waiter(waiter, timeout)
        finally:
            self._loop.remove_writer(self._descriptor)

    def close(self) -> None:
        if self._is_registered:
            self._is_registered = False
            self._loop.remove_reader(self._descriptor)

    def _handle_readable(self) -> None:
        if self._waiter is None or self._waiter.done():
            self.close()
        elif self._read():
            self._waiter.set_result(True)


class AsyncioRuntime(Runtime):
    """It belongs to the event loop of its first caller."""

    def __init__(self) -> None:
        self._loop: asyncio.AbstractEventLoop | None = None
        self._loop_thread_id = 0
        # The event loop has only weak references to its tasks.
        self._tasks: set[asyncio.Task[Any]] = set()
        self._shielded_tasks: set[asyncio.Task[Any]] = set()
        # Those of all conditions.
        self.waiters: set[asyncio.Future[bool]] = set()

    def get_loop(self) -> asyncio.AbstractEventLoop:
        loop = asyncio.get_running_loop()
        if self._loop is None:
            self._loop, self._loop_thread_id = loop, threading.get_ident()
        elif loop is not self._loop:
            raise RuntimeError("this client belongs to another event loop; create one client for each loop")
        return loop

    def schedule_callback(self, callback: Callable[[], object]) -> None:
        """Any thread may call this. It does nothing before the first use of the event loop, and after it."""
        if self._loop:
            with contextlib.suppress(RuntimeError):
                self._loop.call_soon_threadsafe(callback)

    def check_caller(self) -> None:
        self.get_loop()

    def create_condition(self) -> Condition:
        return _Condition(self)

    def create_lock(self) -> Limiter:
        return _Semaphore(1)

    def create_request_limiter(self) -> Limiter:
        return _Semaphore(_MAX_CONCURRENT_REQUESTS)

    def create_poller(self, descriptor: int) -> Poller:
        return _Poller(self.get_loop(), descriptor)

    def spawn(
        self, name: str, run: Callable[[], Awaitable[object]], on_exit: Callable[[], object] | None = None
    ) -> None:
        async def run_task() -> None:
            await run()

        # The constructor bypasses the loop's task factory, which could start the task at once.
        task = asyncio.Task(run_task(), loop=self.get_loop(), name=name)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        if on_exit:
            task.add_done_callback(lambda _: on_exit())

    async def call_function(
        self, function: Callable[[_Argument], object], argument: _Argument, stopped: Event | None = None
    ) -> CallResult:
        try:
            result = function(argument)
        except Exception as error:
            return CallResult(error=error)
        if not inspect.isawaitable(result):
            return CallResult(result)
        stopped = stopped or Event(self)
        task = asyncio.ensure_future(result)
        stopped.on_set = lambda: self._cancel_task(task)
        if stopped.is_set():
            task.cancel()
        await _wait_for_task(task)
        try:
            return CallResult(task.result())
        except asyncio.CancelledError as error:
            return CallResult(error=None if stopped.is_set() else error)
        except BaseException as error:
            return CallResult(error=error)

    def _cancel_task(self, task: asyncio.Future[Any]) -> None:
        # A deferred cancellation could interrupt the cleanup of a task that has noticed the event by itself.
        if threading.get_ident() == self._loop_thread_id:
            task.cancel()
        else:
            self.schedule_callback(task.cancel)

    def shield(self, coroutine: Coroutine[Any, Any, _Result]) -> Awaitable[_Result]:
        task = asyncio.create_task(coroutine, name="lockcell-close")
        self._shielded_tasks.add(task)
        task.add_done_callback(self._shielded_tasks.discard)
        return asyncio.shield(task)

    async def finish_background_work(self, timeout: float) -> None:
        for waiter in self.waiters:
            _resolve_waiter(waiter, True)
        if self._tasks:
            await asyncio.wait(self._tasks, timeout=timeout)


async def _wait_for_task(task: asyncio.Future[Any]) -> None:
    """Return or raise only after `task` has ended, also if the event loop cancels all tasks at its end."""
    cancellation = None
    while not task.done():
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError as error:
            cancellation = error
    if cancellation:
        raise cancellation

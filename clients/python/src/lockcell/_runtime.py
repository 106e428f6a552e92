"""The primitives in which the threaded API and the asyncio API differ.

All logic of this package is written once, as coroutines that wait only through a Runtime. With
AsyncioRuntime they run on an event loop. With ThreadRuntime each wait blocks its thread instead, so that a
coroutine runs to its end on the thread that starts it.

No code holds a mutex across an `await`, except for that of a Condition in its own wait().
"""

import abc
import math
import time
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import Any, TypeVar

from ._errors import UnavailableError

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")


class Condition(abc.ABC):
    """A condition variable. Any thread, and a signal handler, may call notify_all()."""

    @abc.abstractmethod
    def __enter__(self) -> object: ...

    @abc.abstractmethod
    def __exit__(self, *_: object) -> None: ...

    @abc.abstractmethod
    def notify_all(self) -> None: ...

    @abc.abstractmethod
    async def wait(self, timeout: float) -> None:
        """Wait for a notification or for `timeout` seconds. It can return earlier."""

    async def wait_for(self, predicate: Callable[[], object], timeout: float | None = None) -> bool:
        """Return whether `predicate` became true within `timeout` seconds."""
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        while not predicate():
            remaining = deadline - time.monotonic()
            if remaining <= 0:
                return False
            await self.wait(remaining)
        return True


class Event:
    """Unlike threading.Event, it can be set by a signal handler that has interrupted wait()."""

    def __init__(self, runtime: "Runtime") -> None:
        self._changed = runtime.create_condition()
        self._is_set = False
        # The first call of set() calls it.
        self.on_set: Callable[[], object] | None = None

    def is_set(self) -> bool:
        return self._is_set

    def set(self) -> None:
        with self._changed:
            was_set, self._is_set = self._is_set, True
            self._changed.notify_all()
        if not was_set and (on_set := self.on_set):
            on_set()

    async def wait(self, timeout: float | None = None) -> bool:
        with self._changed:
            return await self._changed.wait_for(self.is_set, timeout)


class LimiterTimeoutError(UnavailableError):
    def __init__(self) -> None:
        super().__init__("no replica served the earlier requests of this client before the timeout")


class Limiter:
    """Limits how many calls run at once. This base class has no limit."""

    def run(self, function: Callable[[], Awaitable[_Result]], timeout: float) -> Awaitable[_Result]:
        """Call `function` once the limit permits it, or raise LimiterTimeoutError after `timeout` seconds."""
        return function()


class Poller(abc.ABC):
    """Waits for one non-blocking socket."""

    @abc.abstractmethod
    async def wait_readable(self, read: Callable[[], bool], timeout: float) -> bool:
        """Call `read` whenever the socket is readable, until it returns True. Return False at `timeout`."""

    @abc.abstractmethod
    async def wait_writable(self, timeout: float) -> bool:
        """Return False at `timeout`."""

    @abc.abstractmethod
    def close(self) -> None:
        """Precedes the close of the socket."""


@dataclass(frozen=True)
class CallResult:
    """How a function of the application has ended."""

    value: object = None
    error: BaseException | None = None


class Runtime(abc.ABC):
    """The threads or tasks of one client, and their waits."""

    @abc.abstractmethod
    def check_caller(self) -> None:
        """Raise unless the caller may wait through this runtime."""

    @abc.abstractmethod
    def create_condition(self) -> Condition: ...

    @abc.abstractmethod
    def create_lock(self) -> Limiter:
        """Return a limiter that runs one call at a time."""

    @abc.abstractmethod
    def create_request_limiter(self) -> Limiter:
        """Return a limiter for requests, each of which needs a connection of its own."""

    @abc.abstractmethod
    def create_poller(self, descriptor: int) -> Poller: ...

    @abc.abstractmethod
    def spawn(
        self, name: str, run: Callable[[], Awaitable[object]], on_exit: Callable[[], object] | None = None
    ) -> None:
        """Call `run` and then `on_exit` in the background. Raise RuntimeError at the limit of threads."""

    @abc.abstractmethod
    async def call_function(
        self, function: Callable[[_Argument], object], argument: _Argument, stopped: Event | None = None
    ) -> CallResult:
        """Call a function of the application, and return when it has ended. `stopped` cancels a coroutine."""

    @abc.abstractmethod
    def shield(self, coroutine: Coroutine[Any, Any, _Result]) -> Awaitable[_Result]:
        """Run `coroutine` to its end even if the caller is cancelled."""

    @abc.abstractmethod
    async def finish_background_work(self, timeout: float) -> None:
        """Follows the close of the client."""

    async def sleep(self, seconds: float) -> None:
        await Event(self).wait(seconds)

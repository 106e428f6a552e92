"""The task that loads one shard before its handler is called, and the argument of that step."""

from collections.abc import Callable

from ._clock import read_clock
from ._lease import logger
from ._runtime import Event, Runtime


class Preparation:
    """A shard that the worker is about to serve. Its previous owner may still be serving it."""

    def __init__(self, runtime: Runtime, index: int) -> None:
        self.index = index
        self._cancelled = Event(runtime)

    @property
    def is_cancelled(self) -> bool:
        """True once the result is no longer needed."""
        return self._cancelled.is_set()

    async def wait_until_cancelled(self, timeout: float | None = None) -> bool:
        """Wait until the result is not needed or `timeout` seconds have passed, and return `is_cancelled`."""
        return await self._cancelled.wait(timeout)

    def __repr__(self) -> str:
        return f"Preparation(index={self.index})"


Preparer = Callable[[Preparation], object]


def describe_failure(error: BaseException) -> str:
    return f"{type(error).__name__}: {error}"


class PreparationTask:
    """One call of a worker's `prepare`. `revision` is that of the shard_prepare event, or 0 without one."""

    def __init__(
        self, runtime: Runtime, index: int, revision: int, on_done: Callable[["PreparationTask"], None]
    ) -> None:
        self.index, self.revision, self._on_done = index, revision, on_done
        self._runtime = runtime
        self._preparation = Preparation(runtime, index)
        self.started_at = read_clock()
        # The sequencer of the grant that has followed the event, or 0.
        self.sequencer = 0
        # `result` and `failure` are set before `is_done`.
        self.is_done = False
        self.result: object = None
        self.failure: str | None = None

    def start(self, prepare: Preparer | None) -> None:
        if prepare is None:
            self._finish()
            return
        try:
            self._runtime.spawn("lockcell-prepare", lambda: self._run(prepare))
        except RuntimeError as error:  # The process is at its thread limit.
            self.failure = f"the preparation was not started: {error}"
            self._finish()

    def cancel(self) -> None:
        self._preparation._cancelled.set()

    async def _run(self, prepare: Preparer) -> None:
        result = await self._runtime.call_function(prepare, self._preparation, self._preparation._cancelled)
        self.result = result.value
        if result.error:
            logger.error("the preparation of shard %d failed", self.index, exc_info=result.error)
            self.failure = describe_failure(result.error)
        self._finish()

    def _finish(self) -> None:
        self.is_done = True
        self._on_done(self)

"""The thread that loads one shard before its handler is called, and the argument of that step."""

import threading
from collections.abc import Callable

from . import _waiting
from ._clock import read_clock
from ._lease import logger


class Preparation:
    """A shard that the worker is about to serve. Its previous owner may still be serving it."""

    def __init__(self, index: int) -> None:
        self.index = index
        self._cancelled = _waiting.Event()

    @property
    def is_cancelled(self) -> bool:
        """True once the result is no longer needed."""
        return self._cancelled.is_set()

    def wait_until_cancelled(self, timeout: float | None = None) -> bool:
        """Wait until the result is not needed or `timeout` seconds have passed, and return `is_cancelled`."""
        return self._cancelled.wait(timeout)

    def __repr__(self) -> str:
        return f"Preparation(index={self.index})"


Preparer = Callable[[Preparation], object]


def describe_failure(error: BaseException) -> str:
    return f"{type(error).__name__}: {error}"


class PreparationTask:
    """One call of a worker's `prepare`. `revision` is that of the shard_prepare event, or 0 without one."""

    def __init__(self, index: int, revision: int, on_done: Callable[["PreparationTask"], None]) -> None:
        self.index, self.revision, self._on_done = index, revision, on_done
        self._preparation = Preparation(index)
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
            threading.Thread(target=self._run, args=(prepare,), name="lockcell-prepare", daemon=True).start()
        except RuntimeError as error:  # The process is at its thread limit.
            self.failure = f"the preparation was not started: {error}"
            self._finish()

    def cancel(self) -> None:
        self._preparation._cancelled.set()

    def _run(self, prepare: Preparer) -> None:
        try:
            self.result = prepare(self._preparation)
        except BaseException as error:
            logger.exception("the preparation of shard %d failed", self.index)
            self.failure = describe_failure(error)
        self._finish()

    def _finish(self) -> None:
        self.is_done = True
        self._on_done(self)

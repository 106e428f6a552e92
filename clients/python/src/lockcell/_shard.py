"""The task that serves one shard, and the argument of its handler."""

import random
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from ._clock import read_clock
from ._lease import Lease, logger
from ._preparation import PreparationTask, Preparer, describe_failure
from ._runtime import Event

# A worker that is still failing must repeat its report within a minute.
_REPORT_INTERVAL_SECONDS = 30.0
_EARLY_RETURNS_PER_REPORT = 3


def draw_retry_delay() -> float:
    """Return the seconds before a handler, a membership or a watch is started again."""
    return random.uniform(0.5, 1.5)


class Shard:
    """One period of ownership of a shard. Pass it as `fence` to mutations, and `sequencer` to other services.

    `path` is the shard's lock, and `prepared` is the result of the worker's `prepare`.
    """

    def __init__(self, index: int, path: str, sequencer: int, lease: Lease) -> None:
        self.index = index
        self.path = path
        self.sequencer = sequencer
        self.prepared: Any = None
        self._lease = lease
        self._stopped = Event(lease.runtime)
        self._has_handler_returned = False

    @property
    def is_active(self) -> bool:
        """False once the handler must return or has returned. It is correct right after a pause."""
        if self.valid_for == 0:
            self._stopped.set()
        return not self._stopped.is_set()

    @property
    def valid_for(self) -> float:
        """Seconds for which a running handler keeps the shard, even if all renewals fail. Afterwards 0."""
        return 0.0 if self._has_handler_returned else self._lease.get_remaining_seconds()

    async def wait_until_stopped(self, timeout: float | None = None) -> bool:
        """Wait until the handler must return or `timeout` seconds have passed, and return `not is_active`."""
        await self._stopped.wait(timeout)
        return not self.is_active

    def __repr__(self) -> str:
        return f"Shard(index={self.index}, path={self.path!r}, sequencer={self.sequencer})"


Handler = Callable[[Shard], object]


@dataclass(frozen=True)
class ShardSteps:
    """What a worker does for each of its shards."""

    prepare: Preparer | None
    prepare_timeout: float
    handler: Handler
    report_failure: Callable[["ShardTask", str], Awaitable[None]]


class ShardTask:
    """Calls a handler in each period in which one grant is valid."""

    def __init__(self, index: int, path: str, sequencer: int, lease: Lease) -> None:
        self.index, self.sequencer = index, sequencer
        self._path, self._lease = path, lease
        self._changed = lease.runtime.create_condition()
        self._is_revoked = False
        self._shard: Shard | None = None
        self._next_report_at = 0.0
        # Set before run() if a preparation has preceded the grant.
        self.preparation: PreparationTask | None = None

    def revoke(self) -> None:
        """Make run() return as soon as the handler has."""
        with self._changed:
            self._is_revoked = True
            self.apply_lease_state()

    def apply_lease_state(self) -> None:
        """Stop the handler in jeopardy, and call it again afterwards."""
        with self._changed:
            if self._shard and (self._is_revoked or not self._shard.is_active):
                self._shard._stopped.set()
            self._changed.notify_all()

    def apply_preparation_result(self) -> None:
        with self._changed:
            self._changed.notify_all()

    async def run(self, steps: ShardSteps) -> None:
        early_return_count = 0
        while shard := await self._wait_for_period():
            preparation = await self._wait_for_preparation(steps)
            if not shard.is_active:
                continue
            if preparation.failure:
                self.preparation = None
                await self._maybe_report_failure(steps, preparation.failure)
                await self._wait_before_retry()
                continue
            shard.prepared = preparation.result
            result = await self._lease.runtime.call_function(steps.handler, shard, shard._stopped)
            has_returned_early = shard.is_active
            # A thread or task that the handler started can still have `shard`, and no release waits for it.
            shard._has_handler_returned = True
            shard._stopped.set()
            failure = None
            if result.error:
                logger.error("the handler of shard %r failed", self._path, exc_info=result.error)
                failure = describe_failure(result.error)
            if not has_returned_early:
                early_return_count = 0
                continue
            early_return_count += 1
            if failure or early_return_count >= _EARLY_RETURNS_PER_REPORT:
                await self._maybe_report_failure(
                    steps, failure or f"the handler returned early {early_return_count} times"
                )
            await self._wait_before_retry()

    async def _wait_for_preparation(self, steps: ShardSteps) -> PreparationTask:
        """Return when the preparation is done or the grant is revoked.

        Meanwhile the cell considers the shard served, so the worker itself reports a timeout.
        """
        if self.preparation is None:
            self.preparation = PreparationTask(
                self._lease.runtime, self.index, 0, lambda _: self.apply_preparation_result()
            )
            self.preparation.start(steps.prepare)
        preparation = self.preparation
        timeout = max(0.0, preparation.started_at + steps.prepare_timeout - read_clock())
        while True:
            with self._changed:
                if await self._changed.wait_for(lambda: preparation.is_done or self._is_revoked, timeout):
                    return preparation
            self._next_report_at = read_clock() + _REPORT_INTERVAL_SECONDS
            await steps.report_failure(
                self, f"not prepared within the prepare timeout of {steps.prepare_timeout}s"
            )
            timeout = max(0.0, self._next_report_at - read_clock())

    def schedule_report(self) -> bool:
        """Return whether a failure is to be reported now. If so, the next report follows an interval."""
        is_due = read_clock() >= self._next_report_at
        if is_due:
            self._next_report_at = read_clock() + _REPORT_INTERVAL_SECONDS
        return is_due

    def reschedule_report(self) -> None:
        """Follows a report that got no answer."""
        self._next_report_at = read_clock() + draw_retry_delay()

    async def _maybe_report_failure(self, steps: ShardSteps, message: str) -> None:
        if self.schedule_report():
            await steps.report_failure(self, message)

    async def _wait_before_retry(self) -> None:
        with self._changed:
            await self._changed.wait_for(lambda: self._is_revoked, draw_retry_delay())

    async def _wait_for_period(self) -> Shard | None:
        """Return None once the grant is revoked."""
        with self._changed:
            while not self._is_revoked and self._lease.get_remaining_seconds() == 0:
                await self._changed.wait(
                    draw_retry_delay()
                )  # The lease may not report a very short jeopardy.
            self._shard = (
                None if self._is_revoked else Shard(self.index, self._path, self.sequencer, self._lease)
            )
            return self._shard

"""The task that serves one shard, and the argument of its handler."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from ._clock import read_clock
from ._lease import Lease
from ._ownership import GrantTask, Ownership, draw_retry_delay
from ._preparation import PreparationTask, Preparer

# A worker that is still failing must repeat its report within a minute.
_REPORT_INTERVAL_SECONDS = 30.0
_EARLY_RETURNS_PER_REPORT = 3


class Shard(Ownership):
    """One period of ownership of a shard. Pass it as `fence` to mutations, and `sequencer` to other services.

    `path` is the shard's lock, and `prepared` is the result of the worker's `prepare`.
    """

    def __init__(self, index: int, path: str, sequencer: int, lease: Lease) -> None:
        super().__init__(path, sequencer, lease)
        self.index = index
        self.prepared: Any = None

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


class ShardTask(GrantTask):
    """Prepares and serves one shard, and reports its failures."""

    def __init__(self, index: int, path: str, sequencer: int, lease: Lease) -> None:
        super().__init__(path, sequencer, lease)
        self.index = index
        self._next_report_at = 0.0
        # Set before run() if a preparation has preceded the grant.
        self.preparation: PreparationTask | None = None

    def apply_preparation_result(self) -> None:
        with self._changed:
            self._changed.notify_all()

    async def run(self, steps: ShardSteps) -> None:
        early_return_count = 0
        while True:
            shard = Shard(self.index, self._path, self.sequencer, self._lease)
            if not await self.wait_for_period(shard):
                return
            preparation = await self._wait_for_preparation(steps)
            if not shard.is_active:
                continue
            if preparation.failure:
                self.preparation = None
                await self._maybe_report_failure(steps, preparation.failure)
                await self._wait_before_retry()
                continue
            shard.prepared = preparation.result
            has_returned_early, failure = await self.call_handler(steps.handler, shard)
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

"""The backoff that all calls of one client share."""

import random

from ._clock import read_clock
from ._runtime import Runtime

MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 1.0


class SharedBackoff:
    """Spaces retries, so that their rate during an outage does not depend on the number of calls."""

    def __init__(self, runtime: Runtime) -> None:
        self._changed = runtime.create_condition()
        self._interval = self._next_retry_at = 0.0
        self._reset_count = 0

    async def wait_for_retry(self, deadline: float) -> None:
        """Return when the caller may retry, or at `deadline`."""
        with self._changed:
            reset_count = self._reset_count
            while self._reset_count == reset_count and (now := read_clock()) < deadline:
                if now >= self._next_retry_at:
                    self._interval = max(min(2 * self._interval, MAX_BACKOFF_SECONDS), MIN_BACKOFF_SECONDS)
                    self._next_retry_at = now + random.uniform(self._interval / 2, self._interval)
                    return
                await self._changed.wait(min(self._next_retry_at, deadline) - now)

    def reset(self) -> None:
        """Release the waiting retries, and start again from the shortest interval."""
        if self._interval == 0:
            return
        with self._changed:
            self._interval = self._next_retry_at = 0.0
            self._reset_count += 1
            self._changed.notify_all()

"""The periods in which a grant is valid, and the calls of a handler in them."""

import random
from collections.abc import Callable
from typing import TypeVar

from ._lease import Lease, logger
from ._preparation import describe_failure
from ._runtime import Event


def draw_retry_delay() -> float:
    """Return the seconds before a handler, a membership or a watch is started again."""
    return random.uniform(0.5, 1.5)


class Ownership:
    """One period of ownership of a lock.

    Pass it as `fence` to mutations, and `sequencer` to other services.
    """

    def __init__(self, path: str, sequencer: int, lease: Lease) -> None:
        self.path = path
        self.sequencer = sequencer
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
        """Seconds for which a running handler keeps the lock, even if all renewals fail. Afterwards 0."""
        return 0.0 if self._has_handler_returned else self._lease.get_remaining_seconds()

    async def wait_until_stopped(self, timeout: float | None = None) -> bool:
        """Wait until the handler must return or `timeout` seconds have passed, and return `not is_active`."""
        await self._stopped.wait(timeout)
        return not self.is_active

    def __repr__(self) -> str:
        return f"Ownership(path={self.path!r}, sequencer={self.sequencer})"


_Ownership = TypeVar("_Ownership", bound=Ownership)


class GrantTask:
    """Calls a handler in each period in which one grant is valid."""

    def __init__(self, path: str, sequencer: int, lease: Lease) -> None:
        self.sequencer = sequencer
        self._path, self._lease = path, lease
        self._changed = lease.runtime.create_condition()
        self._is_revoked = False
        self._ownership: Ownership | None = None

    def revoke(self) -> None:
        """Stop the handler, and start no further period."""
        with self._changed:
            self._is_revoked = True
            self.apply_lease_state()

    def apply_lease_state(self) -> None:
        """Stop the handler in jeopardy, and call it again afterwards."""
        with self._changed:
            if self._ownership and (self._is_revoked or not self._ownership.is_active):
                self._ownership._stopped.set()
            self._changed.notify_all()

    async def wait_for_period(self, ownership: Ownership) -> bool:
        """Start the period `ownership` once the lease is valid. Return False if the grant is revoked."""
        with self._changed:
            while not self._is_revoked and self._lease.get_remaining_seconds() == 0:
                await self._changed.wait(
                    draw_retry_delay()
                )  # The lease may not report a very short jeopardy.
            self._ownership = ownership
            return not self._is_revoked

    async def call_handler(
        self, handler: Callable[[_Ownership], object], ownership: _Ownership
    ) -> tuple[bool, str | None]:
        """Return whether the handler has ended while `ownership` was active, and its failure."""
        result = await self._lease.runtime.call_function(handler, ownership, ownership._stopped)
        has_returned_early = ownership.is_active
        # A thread or task that the handler started can still have `ownership`, and no release waits for it.
        ownership._has_handler_returned = True
        ownership._stopped.set()
        if result.error is None:
            return has_returned_early, None
        logger.error("the handler of %r failed", self._path, exc_info=result.error)
        return has_returned_early, describe_failure(result.error)

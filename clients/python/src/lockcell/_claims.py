"""The locks that a session holds or awaits, and the release of those that no caller uses."""

import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from ._clock import read_clock
from ._errors import AlreadyHeldError, LockcellError, OutcomeUnknownError, RejectedError, UnavailableError
from ._lease import Lease
from ._mutexes import create_mutex
from ._transport import SINGLE_COPY_ERRORS

RETRY_DELAY_SECONDS = 0.2


@dataclass(eq=False)
class Claim:
    """One call of acquire(), and its grant."""

    path: str
    # Removes the waiter or grant from the cell, given a timeout. None if the cell can have neither.
    undo: Callable[[float | None], Awaitable[object]] | None = None
    # No caller uses the claim. An exception handler sets this before its first call, in which a
    # KeyboardInterrupt can occur.
    is_abandoned: bool = False


class Claims:
    """The claims of one session. Safe for concurrent use.

    Renewals would keep an abandoned claim in the cell forever, so each successful one is followed by an
    attempt to undo it.
    """

    def __init__(self, lease: Lease) -> None:
        self._lease = lease
        self._mutex = create_mutex()
        self._claims_by_path: dict[str, Claim] = {}
        lease.on_renewal = self._undo_abandoned_claims

    async def add(self, claim: Claim) -> None:
        """Reserve the path for one caller. Two would share one grant, and one could release the other's."""
        self._lease.check_not_ended()
        while (earlier := self._claims_by_path.setdefault(claim.path, claim)) is not claim:
            if not earlier.is_abandoned:
                raise AlreadyHeldError(
                    f"session {self._lease.session_id} already holds or awaits lock {claim.path!r}"
                )
            try:
                await self._undo_claim(earlier)
            except (UnavailableError, OutcomeUnknownError) as error:
                raise UnavailableError(
                    f"an earlier request for lock {claim.path!r} is still being undone: {error}"
                ) from error

    def remove(self, claim: Claim) -> None:
        """Forget a claim that the cell does not have."""
        claim.undo = None
        with self._mutex:
            if self._claims_by_path.get(claim.path) is claim:
                self._claims_by_path.pop(claim.path, None)

    def abandon(self, claim: Claim) -> None:
        """Follows an exception that an inner handler may have seen already."""
        if not claim.is_abandoned:
            claim.is_abandoned = True
            self.start_undo(claim)

    def start_undo(self, claim: Claim) -> None:
        """Undo an abandoned claim in the background, without waiting for the next renewal."""
        if claim.undo is None:
            self.remove(claim)
            return
        with contextlib.suppress(RuntimeError):  # The process is at its thread limit, or is exiting.
            self._lease.runtime.spawn("lockcell-release", lambda: self._retry_undo(claim))

    async def _retry_undo(self, claim: Claim) -> None:
        with contextlib.suppress(RejectedError):
            while not self._lease.has_ended():
                with contextlib.suppress(UnavailableError, OutcomeUnknownError):
                    await self._undo_claim(claim)
                    return
                await self._lease.wait_until(self._lease.has_ended, read_clock() + RETRY_DELAY_SECONDS)

    async def _undo_abandoned_claims(self, deadline: float) -> None:
        for claim in self._claims_by_path.copy().values():
            if claim.is_abandoned:
                with contextlib.suppress(LockcellError):
                    await self._undo_claim(claim, deadline - read_clock())

    async def _undo_claim(self, claim: Claim, timeout: float | None = None) -> None:
        """Remove `claim`, or raise if the cell may still have it."""
        try:
            if undo := claim.undo:
                await undo(timeout)
        except SINGLE_COPY_ERRORS:
            raise
        except RejectedError:
            pass  # The session does not hold the lock.
        self.remove(claim)

"""The client's view of a session lease, and its renewal in the background."""

import enum
import logging
import secrets
import threading
from collections.abc import Awaitable, Callable
from typing import Self, SupportsFloat

from ._clock import read_clock
from ._errors import LockcellError, OutcomeUnknownError, SessionExpiredError, UnavailableError
from ._request_ids import RequestNumbers, encode_secret
from ._transport import Copies, Request, Response, Transport

_GRACE_PERIOD_SECONDS = 45.0
_RENEWALS_PER_LEASE = 3
# A renewal that is unanswered for this fraction of the lease is also sent to the next replica.
_HEDGE_DELAY_FRACTION = 1 / 12
# A renewal that needs a new connection waits this often for the scheduler, and then for the replica.
_WAKEUPS_PER_RENEWAL = 5
# Those waits postpone a hedge by at most this many hedge delays.
_MAX_OWN_DELAY_HEDGES = 2
# Timed waits do not count time in suspend, so the clock is read at least this often.
_MAX_WAIT_SECONDS = 1.0

logger = logging.getLogger("lockcell")


class SessionState(enum.Enum):
    """Locks are valid only in SAFE. JEOPARDY can return to SAFE. EXPIRED and CLOSED are final."""

    SAFE = "safe"
    JEOPARDY = "jeopardy"
    EXPIRED = "expired"
    CLOSED = "closed"


class Lease:
    """Renews a session. Its state follows the clock, so it is correct right after a pause."""

    def __init__(self, transport: Transport, secret: str, creation: Response) -> None:
        self.session_id = int(creation.parse_json()["session_id"])
        self.cell_id = creation.cell_id
        self.numbers = RequestNumbers(self.session_id, secret)
        self.runtime = transport.runtime
        # At this time the state becomes EXPIRED.
        self.renew_until = float("inf")
        # Called after each successful renewal, with the time by which it must return.
        self.on_renewal: Callable[[float], Awaitable[None]] | None = None
        self._transport = transport
        self._headers = encode_secret(secret)
        self._hedge_delay = self._renewal_timeout = transport.attempt_timeout
        self._has_warned = False
        self._close_once = threading.Lock()
        self._changed = self.runtime.create_condition()
        self._final_state: SessionState | None = None
        self._deadline = self._next_renewal_at = creation.sent_at
        self._extend(creation)

    @classmethod
    async def create(
        cls,
        transport: Transport,
        name: str,
        duration: float,
        timeout: float | None = None,
        on_change: Callable[[SessionState], object] | None = None,
    ) -> Self:
        if not isinstance(duration, SupportsFloat):
            raise TypeError(f"lease is {duration!r}, expected a number of seconds")
        secret = secrets.token_hex(16)
        body = {"name": name, "lease_ms": round(duration * 1000), "nonce": secrets.token_hex(16)}
        request = Request("POST", "/v1/sessions", body, encode_secret(secret), is_session_request=True)
        lease = cls(transport, secret, await transport.send(request, timeout))
        try:
            lease.runtime.spawn("lockcell-renewal", lease._run_renewals)
            if on_change:
                # A separate task reports jeopardy while a renewal waits. A slow callback delays none.
                lease.runtime.spawn("lockcell-state", lambda: lease._report_changes(on_change))
        except RuntimeError:  # The process is at its thread limit.
            await lease.close(transport.attempt_timeout)
            raise
        return lease

    def get_state(self) -> SessionState:
        if self._transport.is_inherited:
            return SessionState.CLOSED
        with self._changed:
            now = read_clock()
            is_cell_replaced = self.cell_id not in (None, self._transport.cell_id)
            if self._transport.is_closed:
                self.end(SessionState.CLOSED)
            elif is_cell_replaced or now >= min(self._deadline + _GRACE_PERIOD_SECONDS, self.renew_until):
                self.end(SessionState.EXPIRED)
            return self._final_state or (SessionState.SAFE if now < self._deadline else SessionState.JEOPARDY)

    def get_remaining_seconds(self) -> float:
        if self._transport.is_inherited:
            return 0.0
        with self._changed:
            return 0.0 if self._final_state else max(0.0, self._deadline - read_clock())

    def has_ended(self) -> bool:
        return self.get_state() in (SessionState.EXPIRED, SessionState.CLOSED)

    def check_not_ended(self) -> None:
        if self.has_ended():
            raise SessionExpiredError(f"session {self.session_id} is {self.get_state().value}")

    def end(self, state: SessionState) -> None:
        """Enter a final state and stop renewing, unless the lease has ended already."""
        with self._changed:
            if self._final_state is None:
                self._final_state = state
                self._changed.notify_all()

    async def close(self, timeout: float | None = None) -> None:
        """End the session in the cell too. If no call does that within its `timeout`, the session expires."""
        self.end(SessionState.CLOSED)
        if self._close_once.acquire(blocking=False):
            target = f"/v1/sessions/{self.session_id}"
            request = Request(
                "DELETE", target, headers=self._headers, cell_id=self.cell_id, is_session_request=True
            )
            try:
                await self._transport.send(request, timeout)
            except (UnavailableError, OutcomeUnknownError):
                self._close_once.release()
            except LockcellError:
                pass

    async def send(
        self, request: Request, timeout: float | None = None, copies: Copies | None = None
    ) -> Response:
        """Send a request of the session to the session's cell. Raise SessionExpiredError if it has ended."""
        self.check_not_ended()
        request = request._replace(cell_id=self.cell_id, is_session_request=True)
        try:
            return await self._transport.send(request, timeout, copies)
        except SessionExpiredError:
            self.end(SessionState.EXPIRED)
            raise
        except (UnavailableError, OutcomeUnknownError):
            if self.get_state() is SessionState.EXPIRED:
                self.check_not_ended()
            raise

    async def wait_until(self, predicate: Callable[[], bool], deadline: float = float("inf")) -> bool:
        """Return whether `predicate`, a function of the state, became true before `deadline`."""
        with self._changed:
            while True:
                now = read_clock()
                if predicate():
                    return True
                if now >= deadline:
                    return False
                next_change_at = self._deadline if now < self._deadline else deadline
                await self._changed.wait(min(deadline - now, next_change_at - now, _MAX_WAIT_SECONDS))

    def _extend(self, response: Response) -> None:
        validity = response.parse_json()["valid_for_ms"] / 1000
        with self._changed:
            if not self.has_ended() and response.sent_at + validity > self._deadline:
                self._has_warned = False
                self._deadline = response.sent_at + validity
                self._next_renewal_at = response.sent_at + validity / _RENEWALS_PER_LEASE
                self._renewal_timeout = min(validity, self._transport.attempt_timeout)
                self._hedge_delay = min(validity * _HEDGE_DELAY_FRACTION, self._renewal_timeout)
                self._changed.notify_all()

    async def _run_renewals(self) -> None:
        """Hedge each renewal: a shorter timeout would fail all renewals on a slow link."""
        while not await self.wait_until(self.has_ended, self._next_renewal_at):
            await self._run_hedge_interval()

    async def _run_hedge_interval(self) -> None:
        """Start a copy of the renewal, and leave its endpoint unless the lease is extended in time."""
        previous_deadline, endpoint = self._deadline, self._transport.select_renewal_endpoint()
        spawned_at, scheduling_delay = read_clock(), 0.0

        def is_settled() -> bool:
            return self.has_ended() or self._deadline > previous_deadline

        async def send_copy() -> None:
            nonlocal scheduling_delay
            scheduling_delay = read_clock() - spawned_at
            await self._send_renewal()

        if endpoint is None:
            await self.wait_until(is_settled, spawned_at + self._hedge_delay)
            return
        try:
            self.runtime.spawn("lockcell-renewal-copy", send_copy)
        except RuntimeError:  # The process is at its thread limit, or its main thread has returned.
            await self._send_renewal()
        await self.wait_until(is_settled, read_clock() + self._hedge_delay)
        # If this process is short of CPU, the delay is not the replica's, and a hedge would increase it.
        own_delay = min(_WAKEUPS_PER_RENEWAL * scheduling_delay, _MAX_OWN_DELAY_HEDGES * self._hedge_delay)
        if not await self.wait_until(is_settled, read_clock() + own_delay):
            self._transport.demote_endpoint(endpoint)

    async def _send_renewal(self) -> None:
        renewal = Request(
            "POST", f"/v1/sessions/{self.session_id}/renew", headers=self._headers, is_renewal=True
        )
        try:
            self._extend(await self.send(renewal, self._renewal_timeout))
        except LockcellError as error:
            if not (self.has_ended() or self._has_warned) and read_clock() >= self._next_renewal_at:
                self._has_warned = True
                logger.warning("renewal of session %d failed: %s", self.session_id, error)
        else:
            if self.on_renewal:
                await self.on_renewal(self._next_renewal_at)

    async def _report_changes(self, on_change: Callable[[SessionState], object]) -> None:
        state = SessionState.SAFE

        def has_changed() -> bool:
            nonlocal state
            previous_state, state = state, self.get_state()
            return state is not previous_state

        while state in (SessionState.SAFE, SessionState.JEOPARDY):
            await self.wait_until(has_changed)
            result = await self.runtime.call_function(on_change, state)
            if result.error:
                logger.error("on_state_change of session %d failed", self.session_id, exc_info=result.error)

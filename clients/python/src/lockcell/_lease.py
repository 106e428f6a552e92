"""The client's view of a session lease, and its renewal in the background."""

import enum
import logging
import threading
from collections.abc import Callable

from ._clock import read_clock
from ._errors import LockcellError, SessionExpiredError
from ._transport import Request, Response, Transport

_GRACE_PERIOD_SECONDS = 45.0
_RENEWALS_PER_LEASE = 3
_RENEWAL_RETRY_DELAY_SECONDS = 0.2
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
    """Renews one session. Its state is a function of the clock, so it is correct right after a pause."""

    def __init__(
        self, transport: Transport, creation: Response, on_change: Callable[[SessionState], None] | None
    ) -> None:
        self.session_id = int(creation.parse_json()["session_id"])
        self._transport = transport
        self._changed = threading.Condition()
        self._final_state: SessionState | None = None
        self._deadline = self._next_renewal_at = creation.sent_at
        self._extend(creation)
        threading.Thread(target=self._run_renewals, name="lockcell-renewal", daemon=True).start()
        if on_change:
            # A separate thread reports jeopardy while a renewal blocks, and a slow callback delays none.
            threading.Thread(
                target=self._report_changes, args=(on_change,), name="lockcell-state", daemon=True
            ).start()

    def get_state(self) -> SessionState:
        if self._transport.is_inherited:
            return SessionState.CLOSED
        with self._changed:
            now = read_clock()
            if now >= self._deadline + _GRACE_PERIOD_SECONDS:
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
            self._final_state = self._final_state or state
            self._changed.notify_all()

    def wait_until(self, predicate: Callable[[], bool], deadline: float = float("inf")) -> bool:
        """Return whether `predicate`, a function of the state, became true before `deadline`."""
        with self._changed:
            while True:
                now = read_clock()
                if predicate():
                    return True
                if now >= deadline:
                    return False
                next_change_at = self._deadline if now < self._deadline else deadline
                self._changed.wait(min(deadline - now, next_change_at - now, _MAX_WAIT_SECONDS))

    def _extend(self, response: Response) -> None:
        validity = response.parse_json()["valid_for_ms"] / 1000
        with self._changed:
            if not self.has_ended():
                self._deadline = response.sent_at + validity
                self._next_renewal_at = response.sent_at + validity / _RENEWALS_PER_LEASE
                self._changed.notify_all()

    def _run_renewals(self) -> None:
        renewal = Request("POST", f"/v1/sessions/{self.session_id}/renew")
        while not self.wait_until(self.has_ended, self._next_renewal_at):
            try:
                self._extend(self._transport.send(renewal))
            except SessionExpiredError:
                self.end(SessionState.EXPIRED)
            except LockcellError as error:
                if not self.has_ended():
                    logger.warning("renewal of session %d failed: %s", self.session_id, error)
                self._next_renewal_at = read_clock() + _RENEWAL_RETRY_DELAY_SECONDS

    def _report_changes(self, on_change: Callable[[SessionState], None]) -> None:
        state = SessionState.SAFE

        def has_changed() -> bool:
            nonlocal state
            previous_state, state = state, self.get_state()
            return state is not previous_state

        while state in (SessionState.SAFE, SessionState.JEOPARDY):
            self.wait_until(has_changed)
            try:
                on_change(state)
            except Exception:
                logger.exception("on_state_change of session %d failed", self.session_id)

"""Sessions and locks."""

import contextlib
import threading
from collections.abc import Callable
from typing import Self

from . import _waiting
from ._clock import read_clock
from ._errors import (
    AlreadyHeldError,
    LockcellError,
    LockHeldError,
    OutcomeUnknownError,
    RejectedError,
    SessionExpiredError,
    UnavailableError,
)
from ._lease import Lease, SessionState
from ._models import Json
from ._request_ids import NumberedId
from ._transport import Copies, Request, Response, Transport, build_target

# A wait is a series of polls of this length, so that a silent replica is noticed and no proxy times out.
_POLL_SECONDS = 5.0
_RETRY_DELAY_SECONDS = 0.2


class Session:
    """The owner of locks and ephemeral files, from Client.create_session(). Safe for concurrent use.

    As a context manager it closes itself.
    """

    def __init__(self, transport: Transport, lease: Lease, on_close: Callable[["Session"], None]) -> None:
        self._transport = transport
        self._on_close = on_close
        self._lease = lease
        self._claims_changed = _waiting.Condition()
        # The locks that a caller holds or awaits.
        self._claimed_paths: set[str] = set()
        # The locks that the session may hold or await although no caller does. They are being released.
        self._abandoned_paths: set[str] = set()

    @property
    def id(self) -> int:
        return self._lease.session_id

    @property
    def secret(self) -> str:
        """The header Lockcell-Session-Secret, which every HTTP request that uses the session needs."""
        return self._lease.numbers.secret

    @property
    def state(self) -> SessionState:
        """The current state. It needs no response from the cell."""
        return self._lease.get_state()

    def acquire(
        self,
        path: str,
        *,
        timeout: float | None = None,
        shared: bool = False,
        value: str = "",
        lock_delay: float = 0,
    ) -> "Lock":
        """Wait in the lock's queue and return the grant, or raise LockHeldError after `timeout` seconds.

        `value` is shown to readers of the lock. If the session expires, the lock is not granted again
        for `lock_delay` seconds. After any exception, the session ends up neither holder nor waiter.
        """
        if timeout is not None and timeout < 0:
            raise ValueError(f"timeout ({timeout}) is negative")
        body = {
            "session_id": str(self.id),
            "mode": "shared" if shared else "exclusive",
            "value": value,
            "lock_delay_ms": round(lock_delay * 1000),
        }
        target = build_target("locks" if timeout == 0 else "lock-queue", path)
        deadline = read_clock() + (float("inf") if timeout is None else timeout)
        self._add_claim(path)
        return self._request_grant(path, target, body, deadline)

    def try_acquire(
        self, path: str, *, shared: bool = False, value: str = "", lock_delay: float = 0
    ) -> "Lock | None":
        """Return the grant, or None if the lock is held."""
        try:
            return self.acquire(path, timeout=0, shared=shared, value=value, lock_delay=lock_delay)
        except LockHeldError:
            return None

    def close(self) -> None:
        """Release the locks and delete the ephemeral files at once.

        If the cell is unavailable, this returns after the client's timeout and the lease expires instead.
        """
        if self._transport.is_inherited:
            return
        self._on_close(self)
        self._lease.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _request_grant(self, path: str, target: str, body: Json, deadline: float) -> "Lock":
        acquire_id, has_claim = self._lease.numbers.allocate_id(), False
        try:
            with acquire_id:
                response = self._send_acquire(Request("POST", target, body, request_id=acquire_id), deadline)
            has_claim = True
            sequencer = (
                _parse_sequencer(response)
                or self._poll_queue(path, deadline)
                or self._leave_queue(path, acquire_id, release=False)
            )
            if not sequencer:
                has_claim = False
                raise LockHeldError(f"lock {path!r} was not granted before the timeout")
            lock = Lock(path, sequencer, self._lease, lambda: self._release(path, sequencer))
            # The reply may have been delayed past the lease, and the caller is about to use the lock.
            lock.wait_until_valid()
        except BaseException as error:
            if has_claim or not isinstance(error, RejectedError | UnavailableError):
                self._abandon_claim(path, lambda: self._leave_queue(path, acquire_id, release=True))
            else:
                self._remove_claim(path)
            raise
        return lock

    def _send_acquire(self, request: Request, deadline: float) -> Response:
        """Retry beyond the client's timeout until `deadline`, for as long as the session lives."""
        copies = Copies()
        while True:
            try:
                return self._send(request, copies=copies)
            except (UnavailableError, OutcomeUnknownError):
                if read_clock() >= deadline:
                    raise
            # A refusal after an unanswered copy is an unknown outcome that needed no timeout.
            self._lease.wait_until(self._lease.has_ended, read_clock() + _RETRY_DELAY_SECONDS)

    def _poll_queue(self, path: str, deadline: float) -> int:
        """Return the sequencer of the grant, or 0 at `deadline`."""
        target = build_target("lock-queue", path, session_id=self.id)
        while (now := read_clock()) < deadline:
            # The session keeps its position during an outage, for as long as it lives.
            with contextlib.suppress(UnavailableError):
                poll = Request("GET", target, wait_deadline=min(deadline, now + _POLL_SECONDS))
                if sequencer := _parse_sequencer(self._send(poll, self._transport.attempt_timeout)):
                    return sequencer
        return 0

    def _leave_queue(self, path: str, acquire_id: NumberedId, *, release: bool) -> int:
        """Undo or prevent an acquire. Without `release`, keep a grant and return its sequencer."""
        target = build_target(
            "lock-queue", path, session_id=self.id, acquire_number=acquire_id.number, release=release
        )
        with self._lease.numbers.allocate_id() as request_id:
            return _parse_sequencer(self._send(Request("DELETE", target, request_id=request_id)))

    def _send(self, request: Request, timeout: float | None = None, copies: Copies | None = None) -> Response:
        self._lease.check_not_ended()
        try:
            return self._transport.send(request, timeout, copies)
        except SessionExpiredError:
            self._lease.end(SessionState.EXPIRED)
            raise

    def _release(self, path: str, sequencer: int) -> None:
        try:
            if self.state is not SessionState.CLOSED:
                self._send_release(path, sequencer)
        except RejectedError:
            self._remove_claim(path)
            raise
        except BaseException:
            self._abandon_claim(path, lambda: self._send_release(path, sequencer))
            raise
        self._remove_claim(path)

    def _send_release(self, path: str, sequencer: int) -> None:
        target = build_target("locks", path, session_id=self.id, sequencer=sequencer)
        with self._lease.numbers.allocate_id() as request_id:
            self._send(Request("DELETE", target, request_id=request_id))

    def _add_claim(self, path: str) -> None:
        """Reserve `path` for one caller. Two would share one grant, and one could release the other's."""
        self._lease.check_not_ended()
        with self._claims_changed:
            if not self._claims_changed.wait_for(
                lambda: path not in self._abandoned_paths, self._transport.timeout
            ):
                raise UnavailableError(f"an earlier request for lock {path!r} is still being undone")
            if path in self._claimed_paths:
                raise AlreadyHeldError(f"session {self.id} already holds or awaits lock {path!r}")
            self._claimed_paths.add(path)

    def _remove_claim(self, path: str) -> None:
        with self._claims_changed:
            self._claimed_paths.discard(path)
            self._abandoned_paths.discard(path)
            self._claims_changed.notify_all()

    def _abandon_claim(self, path: str, undo: Callable[[], object]) -> None:
        """Repeat `undo` in the background. Otherwise the renewals would keep the lock held forever."""

        def retry_undo() -> None:
            try:
                while not self._lease.has_ended():
                    with contextlib.suppress(UnavailableError, OutcomeUnknownError):
                        undo()
                        return
            except RejectedError:
                pass  # The session does not hold the lock.
            finally:
                self._remove_claim(path)

        with self._claims_changed:
            self._abandoned_paths.add(path)
        threading.Thread(target=retry_undo, name="lockcell-release", daemon=True).start()


def _parse_sequencer(response: Response) -> int:
    """Return 0 if `response` has no grant."""
    return int(response.parse_json()["sequencer"]) if response.body else 0


class Lock:
    """One grant of a lock, from Session.acquire(). As a context manager it releases itself.

    Pass it as `fence` to mutations, and pass `sequencer` to other services, so that they can reject a
    holder that was paused after it checked `is_valid`.
    """

    def __init__(self, path: str, sequencer: int, lease: Lease, send_release: Callable[[], None]) -> None:
        self.path = path
        self.sequencer = sequencer
        self._lease = lease
        self._send_release = send_release
        self._release_once = threading.Lock()

    @property
    def valid_for(self) -> float:
        """Seconds for which no other session can be granted the lock, even if all renewals fail."""
        return 0.0 if self._release_once.locked() else self._lease.get_remaining_seconds()

    @property
    def is_valid(self) -> bool:
        """False after release() and unless the session is SAFE. It needs no response from the cell."""
        return self.valid_for > 0

    def wait_until_valid(self, timeout: float | None = None) -> bool:
        """Wait for the end of jeopardy and return `is_valid`, or raise SessionExpiredError."""
        deadline = read_clock() + (float("inf") if timeout is None else timeout)
        self._lease.wait_until(lambda: self._lease.get_state() is not SessionState.JEOPARDY, deadline)
        self._lease.check_not_ended()
        return self.is_valid

    def release(self) -> None:
        """Release the lock. A second call does nothing.

        SessionExpiredError says that the lock was lost earlier. After UnavailableError or
        OutcomeUnknownError the release continues in the background.
        """
        if self._release_once.acquire(blocking=False):
            self._send_release()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        try:
            self.release()
        except LockcellError:
            if exception_type is None:
                raise

    def __repr__(self) -> str:
        return f"Lock(path={self.path!r}, sequencer={self.sequencer})"

"""Sessions and locks."""

import contextlib
import dataclasses
import threading
import uuid
from collections.abc import Callable
from typing import Self

from ._clock import read_clock
from ._errors import (
    AlreadyHeldError,
    LockcellError,
    LockHeldError,
    OutcomeUnknownError,
    RejectedError,
    UnavailableError,
)
from ._lease import Lease, SessionState
from ._transport import Request, Transport, build_target

# The limit of wait_ms. A longer wait joins the queue again after this time.
_MAX_WAIT_SECONDS = 24 * 3600


class Session:
    """The owner of locks and ephemeral files, from Client.create_session(). Safe for concurrent use.

    As a context manager it closes itself.
    """

    def __init__(self, transport: Transport, lease: Lease, on_close: Callable[["Session"], None]) -> None:
        self._transport = transport
        self._on_close = on_close
        self._lease = lease
        self._claims_changed = threading.Condition()
        # The locks that a caller holds or awaits.
        self._claimed_paths: set[str] = set()
        # The locks that the session may hold or await although no caller does. They are being released.
        self._abandoned_paths: set[str] = set()
        self._is_closed = False

    @property
    def id(self) -> int:
        return self._lease.session_id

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
        target = build_target("locks", path)
        deadline = read_clock() + (float("inf") if timeout is None else timeout)
        while True:
            wait_deadline = min(deadline, read_clock() + _MAX_WAIT_SECONDS)
            request = Request(
                "POST",
                target,
                body,
                request_id=uuid.uuid4().hex,
                wait_deadline=None if timeout == 0 else wait_deadline,
            )
            try:
                return self._request_grant(path, request)
            except LockHeldError:
                if wait_deadline == deadline:
                    raise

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
        self._lease.end(SessionState.CLOSED)
        with self._claims_changed:
            was_closed, self._is_closed = self._is_closed, True
        if not was_closed:
            self._on_close(self)
            with contextlib.suppress(LockcellError):
                self._transport.send(Request("DELETE", f"/v1/sessions/{self.id}"))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _request_grant(self, path: str, request: Request) -> "Lock":
        self._add_claim(path)
        try:
            sequencer = int(self._transport.send(request).parse_json()["sequencer"])
            lock = Lock(path, sequencer, self._lease, lambda: self._release(path, sequencer))
            # The reply may have been delayed past the lease, and the caller is about to use the lock.
            lock.wait_until_valid()
        except (RejectedError, UnavailableError):
            self._remove_claim(path)
            raise
        except BaseException:
            self._abandon_claim(path, lambda: self._undo_acquire(path, request))
            raise
        return lock

    def _undo_acquire(self, path: str, request: Request) -> None:
        """Learn the outcome of `request` from a copy that does not wait, and release any grant."""
        if request.wait_deadline is not None:
            request = dataclasses.replace(request, wait_deadline=0)
        sequencer = int(self._transport.send(request).parse_json()["sequencer"])
        self._send_release(path, sequencer)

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
        self._lease.check_not_ended()
        target = build_target("locks", path, session_id=self.id, sequencer=sequencer)
        self._transport.send(Request("DELETE", target, request_id=uuid.uuid4().hex))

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

    def _abandon_claim(self, path: str, undo: Callable[[], None]) -> None:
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
        self._mutex = threading.Lock()
        self._is_released = False

    @property
    def valid_for(self) -> float:
        """Seconds for which no other session can be granted the lock, even if all renewals fail."""
        return 0.0 if self._is_released else self._lease.get_remaining_seconds()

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
        with self._mutex:
            was_released, self._is_released = self._is_released, True
        if not was_released:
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

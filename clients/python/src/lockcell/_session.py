"""Sessions and locks."""

import contextlib
import threading
from collections.abc import Awaitable, Callable
from typing import Self, TypeVar

from ._claims import RETRY_DELAY_SECONDS, Claim, Claims
from ._clock import read_clock
from ._errors import (
    LockcellError,
    LockHeldError,
    OutcomeUnknownError,
    RejectedError,
    UnavailableError,
)
from ._lease import Lease, SessionState
from ._models import Json
from ._opening import opens_resource
from ._transport import Copies, Request, Response, Transport, build_target

# A wait is a series of polls of this length, so that a silent replica is noticed and no proxy times out.
_POLL_SECONDS = 5.0

_Result = TypeVar("_Result")


class Session:
    """The owner of locks and ephemeral files, from Client.create_session(). Safe for concurrent use.

    As a context manager it closes itself.
    """

    def __init__(self, transport: Transport, lease: Lease, on_close: Callable[["Session"], None]) -> None:
        self._transport = transport
        self._on_close = on_close
        self._lease = lease
        self._claims = Claims(lease)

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

    @opens_resource
    async def acquire(
        self,
        path: str,
        *,
        timeout: float | None = None,
        shared: bool = False,
        value: str = "",
        lock_delay: float = 0,
    ) -> "Lock":
        """Wait in the lock's queue and return the grant, or raise LockHeldError after `timeout` seconds.

        `value` is shown to readers of the lock. If the session expires or is revoked, nobody gets the lock
        for `lock_delay` seconds. After any exception or cancellation, the session ends up neither holder
        nor waiter.
        """
        claim = Claim(path)
        try:
            return await self._acquire_claim(claim, timeout, shared, value, lock_delay)
        except BaseException:
            claim.is_abandoned = True
            self._claims.start_undo(claim)
            raise

    async def run_with_lock(
        self,
        path: str,
        function: Callable[["Lock"], Awaitable[_Result]],
        *,
        timeout: float | None = None,
        shared: bool = False,
        value: str = "",
        lock_delay: float = 0,
    ) -> _Result:
        """Acquire the lock as acquire() does, await `function` with it, release it and return the result."""
        async with self.acquire(
            path, timeout=timeout, shared=shared, value=value, lock_delay=lock_delay
        ) as lock:
            return await function(lock)

    async def try_acquire(
        self, path: str, *, shared: bool = False, value: str = "", lock_delay: float = 0
    ) -> "Lock | None":
        """Return the grant, or None if the lock is held."""
        try:
            return await self.acquire(path, timeout=0, shared=shared, value=value, lock_delay=lock_delay)
        except LockHeldError:
            return None

    async def close(self) -> None:
        """Release the locks and delete the ephemeral files at once.

        If the cell is unavailable, this returns after the client's timeout and the lease expires instead.
        """
        if self._transport.is_inherited:
            return
        self._on_close(self)
        await self._transport.runtime.shield(self._lease.close())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _acquire_claim(
        self, claim: Claim, timeout: float | None, shared: bool, value: str, lock_delay: float
    ) -> "Lock":
        """The caller must abandon `claim` after any exception."""
        if timeout is not None and timeout < 0:
            raise ValueError(f"timeout ({timeout}) is negative")
        body = {
            "session_id": str(self.id),
            "mode": "shared" if shared else "exclusive",
            "value": value,
            "lock_delay_ms": round(lock_delay * 1000),
        }
        target = build_target("locks" if timeout == 0 else "lock-queue", claim.path)
        deadline = read_clock() + (float("inf") if timeout is None else timeout)
        await self._claims.add(claim)
        return await self._request_grant(claim, target, body, deadline)

    async def _request_grant(self, claim: Claim, target: str, body: Json, deadline: float) -> "Lock":
        path = claim.path
        with self._lease.numbers.allocate_id() as acquire_id:
            number = acquire_id.number
            claim.undo = lambda timeout: self._leave_queue(path, number, release=True, timeout=timeout)
            try:
                response = await self._send_acquire(
                    Request("POST", target, body, request_id=acquire_id), deadline
                )
            except (RejectedError, UnavailableError):
                claim.undo = None
                raise
        sequencer = (
            _parse_sequencer(response)
            or await self._poll_queue(path, deadline)
            or await self._leave_queue(path, number, release=False)
        )
        if not sequencer:
            claim.undo = None
            raise LockHeldError(f"lock {path!r} was not granted before the timeout")
        claim.undo = lambda timeout: self._send_release(path, sequencer, timeout)
        lock = Lock(claim, sequencer, self._lease, self._claims)
        # The reply may have been delayed past the lease, and the caller is about to use the lock.
        await lock.wait_until_valid()
        return lock

    async def _send_acquire(self, request: Request, deadline: float) -> Response:
        """Retry beyond the client's timeout until `deadline`, for as long as the session lives."""
        copies = Copies()
        while True:
            try:
                return await self._lease.send(request, copies=copies)
            except (UnavailableError, OutcomeUnknownError):
                if read_clock() >= deadline:
                    raise
            # A refusal after an unanswered copy is an unknown outcome that needed no timeout.
            await self._lease.wait_until(self._lease.has_ended, read_clock() + RETRY_DELAY_SECONDS)

    async def _poll_queue(self, path: str, deadline: float) -> int:
        """Return the sequencer of the grant, or 0 at `deadline`."""
        target = build_target("lock-queue", path, session_id=self.id)
        while (now := read_clock()) < deadline:
            # The session keeps its position during an outage, for as long as it lives.
            with contextlib.suppress(UnavailableError):
                poll = Request("GET", target, wait_deadline=min(deadline, now + _POLL_SECONDS))
                if sequencer := _parse_sequencer(
                    await self._lease.send(poll, self._transport.attempt_timeout)
                ):
                    return sequencer
        return 0

    async def _leave_queue(
        self, path: str, acquire_number: int, *, release: bool, timeout: float | None = None
    ) -> int:
        """Undo or prevent an acquire. Without `release`, keep a grant and return its sequencer."""
        target = build_target(
            "lock-queue", path, session_id=self.id, acquire_number=acquire_number, release=release
        )
        with self._lease.numbers.allocate_id() as request_id:
            return _parse_sequencer(
                await self._lease.send(Request("DELETE", target, request_id=request_id), timeout)
            )

    async def _send_release(self, path: str, sequencer: int, timeout: float | None) -> None:
        target = build_target("locks", path, session_id=self.id, sequencer=sequencer)
        with self._lease.numbers.allocate_id() as request_id:
            await self._lease.send(Request("DELETE", target, request_id=request_id), timeout)


def _parse_sequencer(response: Response) -> int:
    """Return 0 if `response` has no grant."""
    return int(response.parse_json()["sequencer"]) if response.body else 0


class Lock:
    """One grant of a lock, from Session.acquire(). As a context manager it releases itself.

    Pass it as `fence` to mutations, and pass `sequencer` to other services, so that they can reject a
    holder that was paused after it checked `is_valid`.
    """

    def __init__(self, claim: Claim, sequencer: int, lease: Lease, claims: Claims) -> None:
        self.path = claim.path
        self.sequencer = sequencer
        self._lease = lease
        self._claim, self._claims = claim, claims
        self._release_once = threading.Lock()

    @property
    def valid_for(self) -> float:
        """Seconds for which no other session can be granted the lock, even if all renewals fail."""
        is_released = self._release_once.locked() or self._claim.is_abandoned
        return 0.0 if is_released else self._lease.get_remaining_seconds()

    @property
    def is_valid(self) -> bool:
        """False after release() and unless the session is SAFE. It needs no response from the cell."""
        return self.valid_for > 0

    async def wait_until_valid(self, timeout: float | None = None) -> bool:
        """Wait for the end of jeopardy and return `is_valid`, or raise SessionExpiredError."""
        deadline = read_clock() + (float("inf") if timeout is None else timeout)
        await self._lease.wait_until(lambda: self._lease.get_state() is not SessionState.JEOPARDY, deadline)
        self._lease.check_not_ended()
        return self.is_valid

    async def release(self) -> None:
        """Release the lock. A second call does nothing.

        SessionExpiredError says that the lock was lost earlier. After any other exception the release
        continues in the background.
        """
        try:
            if (
                self._release_once.acquire(blocking=False)
                and self._lease.get_state() is not SessionState.CLOSED
            ):
                if send_release := self._claim.undo:
                    await send_release(None)
                self._claims.remove(self._claim)
        except BaseException:
            self._claim.is_abandoned = True
            self._claims.start_undo(self._claim)
            raise

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        try:
            await self.release()
        except LockcellError:
            if exception_type is None:
                raise

    def __repr__(self) -> str:
        return f"Lock(path={self.path!r}, sequencer={self.sequencer})"

"""Sessions and locks.

A KeyboardInterrupt can occur between a wrapper and its coroutine, so the wrapper abandons the claim too.
"""

from collections.abc import Callable
from typing import Self, TypeVar

from .. import _session
from .._claims import Claim
from .._errors import LockcellError, LockHeldError
from .._lease import SessionState
from .runtime import run_blocking
from .wrapping import ClosingWrapper, Wrapper, require_blocking, wrap_method

_Result = TypeVar("_Result")


class Lock(Wrapper[_session.Lock]):
    """One grant of a lock, from Session.acquire(). As a context manager it releases itself.

    Pass it as `fence` to mutations, and pass `sequencer` to other services.
    """

    def __init__(self, core: _session.Lock) -> None:
        super().__init__(core)
        self.path, self.sequencer = core.path, core.sequencer

    @property
    def valid_for(self) -> float:
        """Seconds for which no other session can be granted the lock, even if all renewals fail."""
        return self._core.valid_for

    @property
    def is_valid(self) -> bool:
        """False after release() and unless the session is SAFE. It needs no response from the cell."""
        return self._core.is_valid

    wait_until_valid = wrap_method(_session.Lock.wait_until_valid)

    def release(self) -> None:
        try:
            run_blocking(self._core.release())
        except BaseException:
            self._core._claims.abandon(self._core._claim)
            raise

    release.__doc__ = _session.Lock.release.__doc__

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        try:
            self.release()
        except LockcellError:
            if exception_type is None:
                raise
        except BaseException:
            self._core._claims.abandon(self._core._claim)  # The interrupt can precede the body of release().
            raise

    def __repr__(self) -> str:
        return repr(self._core)


class Session(ClosingWrapper[_session.Session]):
    """The owner of locks and ephemeral files, from Client.create_session(). Safe for concurrent use.

    close() releases the locks and deletes the ephemeral files. As a context manager it closes itself.
    """

    @property
    def id(self) -> int:
        return self._core.id

    @property
    def secret(self) -> str:
        """The header Lockcell-Session-Secret, which every HTTP request that uses the session needs."""
        return self._core.secret

    @property
    def state(self) -> SessionState:
        """The current state. It needs no response from the cell."""
        return self._core.state

    def acquire(
        self,
        path: str,
        *,
        timeout: float | None = None,
        shared: bool = False,
        value: str = "",
        lock_delay: float = 0,
    ) -> Lock:
        claim = Claim(path)
        try:
            return Lock(run_blocking(self._core._acquire_claim(claim, timeout, shared, value, lock_delay)))
        except BaseException:
            claim.is_abandoned = True
            self._core._claims.start_undo(claim)
            raise

    acquire.__doc__ = _session.Session.acquire.__doc__

    def try_acquire(
        self, path: str, *, shared: bool = False, value: str = "", lock_delay: float = 0
    ) -> Lock | None:
        """Return the grant, or None if the lock is held."""
        try:
            return self.acquire(path, timeout=0, shared=shared, value=value, lock_delay=lock_delay)
        except LockHeldError:
            return None

    def run_with_lock(
        self,
        path: str,
        function: Callable[[Lock], _Result],
        *,
        timeout: float | None = None,
        shared: bool = False,
        value: str = "",
        lock_delay: float = 0,
    ) -> _Result:
        """Acquire the lock as acquire() does, call `function` with it, release it and return the result.

        The lock is released after a KeyboardInterrupt at any location. A `with` statement cannot ensure that,
        because CPython can raise the exception before `__enter__` or `__exit__` has begun.
        """
        function = require_blocking("function", function)
        claim = Claim(path)
        try:
            with Lock(
                run_blocking(self._core._acquire_claim(claim, timeout, shared, value, lock_delay))
            ) as lock:
                return function(lock)
        except BaseException:
            if not claim.is_abandoned:
                claim.is_abandoned = True
                self._core._claims.start_undo(claim)
            raise

"""A candidate's participation in the election of a leader during one session."""

from collections.abc import Callable
from dataclasses import dataclass

from ._lease import Lease, SessionState
from ._ownership import GrantTask, Ownership
from ._session import Lock, Session
from ._transport import Transport


@dataclass(frozen=True)
class ElectionConfig:
    path: str
    name: str
    value: str
    lease: float
    handler: Callable[[Ownership], object]


class Candidacy:
    """The Participation of a worker in an election. Safe for concurrent use."""

    def __init__(self, transport: Transport, config: ElectionConfig) -> None:
        self._transport, self._config = transport, config
        self._changed = transport.runtime.create_condition()
        self._is_leaving = False
        self._error: Exception | None = None
        self._task: GrantTask | None = None

    async def join(self) -> None:
        name, duration = self._config.name, self._config.lease
        self._lease = await Lease.create(self._transport, name, duration, on_change=self._apply_lease_state)
        self._session = Session(self._transport, self._lease, lambda _: None)
        try:
            # Unlike the wait in serve(), it reports an invalid path or a missing permission to the caller.
            self._accept_lock(await self._session.try_acquire(self._config.path, value=self._config.value))
        except BaseException:
            await self.close_session()
            raise

    async def serve(self) -> None:
        """Wait for the lock, and lead until the handler returns by itself or the session ends."""
        try:
            if self._task is None:
                try:
                    # This task stays free to close the session, which ends the wait.
                    self._transport.runtime.spawn("lockcell-election", self._wait_for_lock)
                except RuntimeError:  # The process is at its thread limit.
                    return
            with self._changed:
                await self._changed.wait_for(lambda: self._task or self._is_leaving)
            if self._error:
                raise self._error
            if self._task:
                await self._lead(self._task)
        finally:
            await self._lease.close()

    async def close_session(self) -> None:
        await self._lease.close(self._transport.attempt_timeout)

    def leave(self) -> None:
        with self._changed:
            self._is_leaving = True
            if self._task:
                self._task.revoke()
            self._changed.notify_all()

    def _apply_lease_state(self, state: SessionState) -> None:
        if state in (SessionState.EXPIRED, SessionState.CLOSED):
            self.leave()
        elif self._task:
            self._task.apply_lease_state()

    def _accept_lock(self, lock: Lock | None) -> None:
        with self._changed:
            if lock and not self._is_leaving:
                self._task = GrantTask(lock.path, lock.sequencer, self._lease)
                self._changed.notify_all()

    async def _wait_for_lock(self) -> None:
        try:
            self._accept_lock(await self._session.acquire(self._config.path, value=self._config.value))
        except Exception as error:
            self._error = None if self._lease.has_ended() else error
            self.leave()

    async def _lead(self, task: GrantTask) -> None:
        has_resigned = False
        while not has_resigned:
            ownership = Ownership(self._config.path, task.sequencer, self._lease)
            if not await task.wait_for_period(ownership):
                return
            has_resigned, _ = await task.call_handler(self._config.handler, ownership)

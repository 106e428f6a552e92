"""A worker of a shard group."""

from typing import Self

from ._errors import LockcellError
from ._lease import logger
from ._membership import Membership, WorkerConfig
from ._shard import draw_retry_delay
from ._transport import Transport


class Worker:
    """A member of a group, from Client.join_group(). Safe for concurrent use.

    It joins again by itself if its session expires. As a context manager it drains itself.
    """

    def __init__(self, transport: Transport, config: WorkerConfig, running_workers: set["Worker"]) -> None:
        self._transport, self._config, self._running_workers = transport, config, running_workers
        self._changed = transport.runtime.create_condition()
        self._is_draining = self._has_stopped = False
        self._error: Exception | None = None
        self._membership = Membership(transport, config)

    async def _open(self) -> Self:
        await self._membership.join()
        self._running_workers.add(self)
        try:
            self._transport.runtime.spawn("lockcell-worker", self._run, on_exit=self._record_stop)
        except RuntimeError:  # The process is at its thread limit.
            self._running_workers.discard(self)
            await self._membership.cancel_join()
            raise
        return self

    def start_drain(self) -> None:
        """Start to leave the group. Each shard is handed over when its handler has returned.

        A signal handler or a shard's handler may call this.
        """
        if self._transport.is_inherited:
            return
        with self._changed:
            self._is_draining = True
            self._changed.notify_all()
        self._membership.leave()

    async def wait(self, timeout: float | None = None) -> None:
        """Wait until the worker has left the group and every handler has returned, or raise TimeoutError.

        If the worker stopped by itself, as when it may no longer join, raise that error.
        """
        self._transport.check_not_inherited()
        if not await self._wait_until_stopped(timeout):
            raise TimeoutError(f"worker {self._config.name!r} is still running after {timeout} seconds")
        if self._error:
            raise self._error

    async def drain(self, timeout: float | None = None) -> None:
        """Call start_drain() and wait(). After TimeoutError the drain continues in the background."""
        self.start_drain()
        await self.wait(timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if not self._transport.is_inherited:
            await self.drain()

    async def _wait_until_stopped(self, timeout: float | None) -> bool:
        with self._changed:
            return await self._changed.wait_for(lambda: self._has_stopped, timeout)

    def _is_ending(self) -> bool:
        return self._is_draining or self._transport.is_closed

    async def _run(self) -> None:
        try:
            await self._membership.serve()
            while await self._join_again():
                await self._membership.serve()
        except Exception as error:
            logger.exception("worker %r of group %r has stopped", self._config.name, self._config.path)
            self._error = error

    def _record_stop(self) -> None:
        self._running_workers.discard(self)
        with self._changed:
            self._has_stopped = True
            self._changed.notify_all()

    async def _join_again(self) -> bool:
        """Return False if the worker was drained first.

        A refused join is repeated too. The cell has accepted it before, but after a restore it can lack the
        group, its size or its access rule until an operator repeats those changes.
        """
        previous, cause = self._membership, "its membership has ended"
        while not self._is_ending():
            logger.warning("worker %r joins group %r again: %s", self._config.name, self._config.path, cause)
            with self._changed:
                if await self._changed.wait_for(self._is_ending, draw_retry_delay()):
                    break
            try:
                membership = Membership(self._transport, self._config)
                await membership.join()
            except (LockcellError, RuntimeError) as error:  # The latter is raised at the thread limit.
                cause = str(error)
            else:
                self._membership = membership
                await previous.repeat_close()
                if self._is_draining:
                    self._membership.leave()
                return True
        return False

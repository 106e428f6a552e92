"""A worker of a shard group, or a candidate in an election."""

from collections.abc import Callable
from typing import Protocol, Self

from ._errors import LockcellError
from ._lease import logger
from ._ownership import draw_retry_delay
from ._transport import Transport


class Participation(Protocol):
    """What a worker does during one session."""

    async def join(self) -> None:
        """Create the session, and join with it."""

    async def serve(self) -> None:
        """Follows join(). Run handlers, and close the session after each has returned."""

    def leave(self) -> None:
        """Make serve() return."""

    async def close_session(self) -> None:
        """Replaces serve(), or repeats its close of the session."""


class Worker:
    """A participant, from Client.join_group() or join_election(). Safe for concurrent use.

    It joins again by itself if its session expires. As a context manager it drains itself.
    """

    def __init__(
        self,
        transport: Transport,
        name: str,
        path: str,
        create_participation: Callable[[], Participation],
        running_workers: set["Worker"],
    ) -> None:
        self._transport, self._name, self._path = transport, name, path
        self._create_participation, self._running_workers = create_participation, running_workers
        self._changed = transport.runtime.create_condition()
        self._is_draining = self._has_stopped = False
        self._error: Exception | None = None
        self._participation = create_participation()

    async def _open(self) -> Self:
        await self._participation.join()
        self._running_workers.add(self)
        try:
            self._transport.runtime.spawn("lockcell-worker", self._run, on_exit=self._record_stop)
        except RuntimeError:  # The process is at its thread limit.
            self._running_workers.discard(self)
            await self._participation.close_session()
            raise
        return self

    def start_drain(self) -> None:
        """Start to leave. Each shard, or the leadership, is handed over when its handler has returned.

        A signal handler or a handler may call this.
        """
        if self._transport.is_inherited:
            return
        with self._changed:
            self._is_draining = True
            self._changed.notify_all()
        self._participation.leave()

    async def wait(self, timeout: float | None = None) -> None:
        """Wait until the worker has left and every handler has returned, or raise TimeoutError.

        If the worker stopped by itself, as when it may no longer join, raise that error.
        """
        self._transport.check_not_inherited()
        if not await self._wait_until_stopped(timeout):
            raise TimeoutError(f"worker {self._name!r} is still running after {timeout} seconds")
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
            await self._participation.serve()
            while await self._join_again():
                await self._participation.serve()
        except Exception as error:
            logger.exception("worker %r of %r has stopped", self._name, self._path)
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
        previous, cause = self._participation, "its participation has ended"
        while not self._is_ending():
            logger.warning("worker %r joins %r again: %s", self._name, self._path, cause)
            with self._changed:
                if await self._changed.wait_for(self._is_ending, draw_retry_delay()):
                    break
            try:
                participation = self._create_participation()
                await participation.join()
            except (LockcellError, RuntimeError) as error:  # The latter is raised at the thread limit.
                cause = str(error)
            else:
                self._participation = participation
                # The cell keeps a session through an outage, and counts its expiry as a crash.
                await previous.close_session()
                if self._is_draining:
                    self._participation.leave()
                return True
        return False

"""Workers and routers of shard groups, and candidates in elections."""

from collections.abc import Callable
from typing import Any, Self, TypeVar

from .. import _ownership, _preparation, _shard, _shard_table, _worker
from .._errors import LockcellError
from .._group_models import ShardOwner
from .runtime import run_blocking
from .wrapping import ClosingWrapper, Wrapper, require_blocking, wrap_method

_Result = TypeVar("_Result")


class Ownership(Wrapper[_ownership.Ownership]):
    """One period of leadership. Pass it as `fence` to mutations, and `sequencer` to other services."""

    def __init__(self, core: _ownership.Ownership) -> None:
        super().__init__(core)
        self.path, self.sequencer = core.path, core.sequencer

    @property
    def is_active(self) -> bool:
        """False once the handler must return or has returned. It is correct right after a pause."""
        return self._core.is_active

    @property
    def valid_for(self) -> float:
        """Seconds for which a running handler keeps the lock, even if all renewals fail. Afterwards 0."""
        return self._core.valid_for

    wait_until_stopped = wrap_method(_ownership.Ownership.wait_until_stopped)

    def __repr__(self) -> str:
        return repr(self._core)


class Shard(Ownership):
    """One period of ownership of a shard. Pass it as `fence` to mutations, and `sequencer` to other services.

    `path` is the shard's lock, and `prepared` is the result of the worker's `prepare`.
    """

    def __init__(self, core: _shard.Shard) -> None:
        super().__init__(core)
        self.index = core.index
        self.prepared: Any = core.prepared


class Preparation(Wrapper[_preparation.Preparation]):
    """A shard that the worker is about to serve. Its previous owner may still be serving it."""

    def __init__(self, core: _preparation.Preparation) -> None:
        super().__init__(core)
        self.index = core.index

    @property
    def is_cancelled(self) -> bool:
        """True once the result is no longer needed."""
        return self._core.is_cancelled

    wait_until_cancelled = wrap_method(_preparation.Preparation.wait_until_cancelled)

    def __repr__(self) -> str:
        return repr(self._core)


class Worker(Wrapper[_worker.Worker]):
    """A participant, from Client.join_group() or join_election(). Safe for concurrent use.

    It joins again by itself if its session expires. As a context manager it drains itself.
    """

    def start_drain(self) -> None:
        """Start to leave. A signal handler, or a handler of the worker, may call this."""
        self._core.start_drain()

    wait = wrap_method(_worker.Worker.wait)
    drain = wrap_method(_worker.Worker.drain)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        run_blocking(self._core.__aexit__())


class ShardTable(ClosingWrapper[_shard_table.ShardTable]):
    """The owner of each shard, from Client.open_shard_table(). Safe for concurrent use by threads.

    A background thread keeps it current. An entry can be out of date, so send its sequencer with each
    request. As a context manager it closes itself.
    """

    @property
    def shard_count(self) -> int:
        """The group's number of shards, or 0 while it is deleted."""
        return self._core.shard_count

    @property
    def revision(self) -> int:
        """The table reflects every change up to this revision."""
        return self._core.revision

    @property
    def error(self) -> LockcellError | None:
        """Why the table is not following the cell, or None. It keeps trying."""
        return self._core.error

    def get_owner(self, index: int) -> ShardOwner | None:
        """Return the owner of shard `index` without a request, or None if it has none."""
        return self._core.get_owner(index)

    def route(
        self, index: int, send: Callable[[ShardOwner], _Result], timeout: float | None = None
    ) -> _Result:
        send = require_blocking("send", send)

        async def send_blocking(owner: ShardOwner) -> _Result:
            return send(owner)

        return run_blocking(self._core.route(index, send_blocking, timeout))

    route.__doc__ = _shard_table.ShardTable.route.__doc__

    wait_for_change = wrap_method(_shard_table.ShardTable.wait_for_change)

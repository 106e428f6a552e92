"""The methods of Client that concern shard groups and elections."""

import inspect
import os
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import Unpack

from ._election import Candidacy, ElectionConfig
from ._group_models import (
    Group,
    GroupInfo,
    GroupSettings,
    ShardOwner,
    UnservedShard,
    encode_settings,
    parse_group,
    parse_group_info,
    parse_shard_owner,
    parse_unserved_shard,
)
from ._membership import Membership, WorkerConfig
from ._models import Json
from ._opening import opens_resource
from ._ownership import Ownership
from ._preparation import Preparation
from ._shard import Shard
from ._shard_table import ShardTable
from ._transport import Request, Transport, build_target
from ._worker import Worker
from ._writer import Writer

_MAX_COSTS_PER_REQUEST = 1024


class GroupMethods:
    """A base class of Client. Methods that need a group raise NotFoundError if it is absent."""

    _transport: Transport
    _writer: Writer
    _workers: set[Worker]

    async def create_group(self, path: str, shard_count: int, **settings: Unpack[GroupSettings]) -> None:
        """Create a group, or raise FailedPreconditionError if it exists."""
        body = {"shard_count": shard_count, **encode_settings(settings)}
        await self._change_group("POST", build_target("groups", path), body)

    async def configure_group(self, path: str, **settings: Unpack[GroupSettings]) -> None:
        """Change the given settings."""
        await self._change_group("PATCH", build_target("groups", path), encode_settings(settings))

    async def resize_group(self, path: str, shard_count: int) -> None:
        """Add shards, or revoke those from index `shard_count` on, while the workers run."""
        await self._change_group("PATCH", build_target("groups", path), {"shard_count": shard_count})

    async def delete_group(self, path: str) -> None:
        """Delete a group, or raise FailedPreconditionError if it has a worker."""
        await self._change_group("DELETE", build_target("groups", path))

    async def cordon_worker(self, path: str, worker_name: str) -> None:
        """Move every shard away from the present and future workers named `worker_name`."""
        await self._change_group("PUT", build_target("group-cordons", path, worker_name=worker_name))

    async def uncordon_worker(self, path: str, worker_name: str) -> None:
        """Remove the cordon of `worker_name`, if there is one."""
        await self._change_group("DELETE", build_target("group-cordons", path, worker_name=worker_name))

    async def cordon_label(self, path: str, key: str, value: str) -> None:
        """Move every shard away from the present and future workers whose label `key` has `value`."""
        await self._change_group("PUT", build_target("group-cordons", path, label=f"{key}={value}"))

    async def uncordon_label(self, path: str, key: str, value: str) -> None:
        """Remove the cordon of a label, if there is one."""
        await self._change_group("DELETE", build_target("group-cordons", path, label=f"{key}={value}"))

    async def set_shard_costs(self, path: str, costs: Mapping[int, int]) -> None:
        """Set the work of shards by index, relative to the default of 1. Each 1,024 costs are one request."""
        items = [{"index": index, "cost": cost} for index, cost in costs.items()]
        for start in range(0, len(items), _MAX_COSTS_PER_REQUEST):
            body = {"costs": items[start : start + _MAX_COSTS_PER_REQUEST]}
            await self._change_group("PATCH", build_target("shard-costs", path), body)

    async def disable_shard(self, path: str, index: int) -> None:
        """Revoke shard `index` and leave it without an owner. It does not count as unserved."""
        await self._change_group("PUT", build_target("disabled-shards", path, index=index))

    async def enable_shard(self, path: str, index: int) -> None:
        """Undo disable_shard()."""
        await self._change_group("DELETE", build_target("disabled-shards", path, index=index))

    async def pin_shard(self, path: str, index: int, worker_name: str) -> None:
        """Assign shard `index` to the worker named `worker_name`, whenever that can take shards."""
        await self._change_group(
            "PUT", build_target("group-pins", path, index=index, worker_name=worker_name)
        )

    async def unpin_shard(self, path: str, index: int) -> None:
        """Remove the pin of shard `index`, if there is one."""
        await self._change_group("DELETE", build_target("group-pins", path, index=index))

    async def list_groups(self, path: str = "/") -> list[GroupInfo]:
        """Return the groups at and below `path`."""
        pages = self._transport.read_pages("group-list", path)
        return [parse_group_info(group) async for page in pages for group in page["groups"]]

    async def get_group(self, path: str) -> Group:
        """Return the group with all its workers."""
        return parse_group([page async for page in self._transport.read_pages("groups", path)])

    async def list_shards(self, path: str) -> AsyncIterator[ShardOwner]:
        """Yield the owner of each shard that has one, in order of index."""
        async for page in self._transport.read_pages("shards", path):
            for body in page["owners"]:
                yield parse_shard_owner(body)

    async def list_unserved_shards(self, path: str) -> AsyncIterator[UnservedShard]:
        """Yield the shards that are unowned or failing, or whose owner is unresponsive, in order of index."""
        async for page in self._transport.read_pages("shards", path, filter="unserved"):
            for body in page["owners"]:
                yield parse_unserved_shard(body)

    @opens_resource
    async def open_shard_table(self, path: str) -> ShardTable:
        """Return a table of the group's owners that follows the cell."""
        return await ShardTable(self._transport, path)._open()

    @opens_resource
    async def join_group(
        self,
        path: str,
        handler: Callable[[Shard], Awaitable[object]],
        *,
        prepare: Callable[[Preparation], Awaitable[object]] | None = None,
        name: str = "",
        host: str = "",
        labels: Mapping[str, str] | None = None,
        weight: int = 1,
        value: str = "",
        lease: float = 12.0,
        shard_count: int | None = None,
        **settings: Unpack[GroupSettings],
    ) -> Worker:
        """Add a worker to the group, which runs `handler` as a task of its own for each shard.

        That task is cancelled when the ownership ends or is in jeopardy. The shard moves once the task has
        ended, unless the session expires.

        Cordons and pins refer to `name`, by default HOST:PID, and routers see `value`. With `shard_count`,
        an absent group is created with `settings`. A crashed worker's shards move after `lease` seconds,
        and the cell avoids the new workers with its `name` or `host` for a backoff.

        `prepare` loads a shard, in a task of its own, and returns the value of `Shard.prepared`. `handler`
        is called only after it has returned. In a planned move, the previous owner serves until then.
        """
        _check_coroutine_function("handler", handler)
        if prepare is not None:
            _check_coroutine_function("prepare", prepare)
        name = name or _get_default_name()
        fields = {"weight": weight, "value": value, **encode_settings(settings)}
        if shard_count is not None:
            fields["shard_count"] = shard_count
        if labels:
            fields["labels"] = dict(labels)
        config = WorkerConfig(path, name, lease, fields, handler, prepare, host or socket.gethostname())
        return await Worker(
            self._transport, name, path, lambda: Membership(self._transport, config), self._workers
        )._open()

    @opens_resource
    async def join_election(
        self,
        path: str,
        handler: Callable[[Ownership], Awaitable[object]],
        *,
        name: str = "",
        value: str = "",
        lease: float = 12.0,
    ) -> Worker:
        """Add a candidate for the lock at `path`, which runs `handler` as join_group() does while it leads.

        get_lock() shows the leader's `name` and `value`. A handler that ends by itself resigns, and the
        candidate joins the end of the queue about a second later.
        """
        _check_coroutine_function("handler", handler)
        config = ElectionConfig(path, name or _get_default_name(), value, lease, handler)
        worker = Worker(
            self._transport, config.name, path, lambda: Candidacy(self._transport, config), self._workers
        )
        return await worker._open()

    async def _change_group(self, method: str, target: str, body: Json | None = None) -> None:
        await self._writer.send(Request(method, target, body), None)


def _get_default_name() -> str:
    return f"{socket.gethostname()}:{os.getpid()}"


def _check_coroutine_function(name: str, function: object) -> None:
    """Refuse what would block the event loop. A lambda or a callable object may return a coroutine."""
    if not callable(function) or (
        inspect.isroutine(function)
        and function.__name__ != "<lambda>"
        and not inspect.iscoroutinefunction(function)
        and not inspect.iscoroutinefunction(inspect.unwrap(function))
    ):
        raise TypeError(f"{name} is {function!r}, expected a function that is defined with 'async def'")

"""The methods of Client that concern shard groups."""

import inspect
import os
import socket
from collections.abc import Iterator, Mapping
from typing import Unpack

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
from ._membership import WorkerConfig
from ._models import Json
from ._preparation import Preparer
from ._shard import Handler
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

    def create_group(self, path: str, shard_count: int, **settings: Unpack[GroupSettings]) -> None:
        """Create a group, or raise FailedPreconditionError if it exists."""
        body = {"shard_count": shard_count, **encode_settings(settings)}
        self._change_group("POST", build_target("groups", path), body)

    def configure_group(self, path: str, **settings: Unpack[GroupSettings]) -> None:
        """Change the given settings."""
        self._change_group("PATCH", build_target("groups", path), encode_settings(settings))

    def resize_group(self, path: str, shard_count: int) -> None:
        """Add shards, or revoke those from index `shard_count` on, while the workers run."""
        self._change_group("PATCH", build_target("groups", path), {"shard_count": shard_count})

    def delete_group(self, path: str) -> None:
        """Delete a group, or raise FailedPreconditionError if it has a worker."""
        self._change_group("DELETE", build_target("groups", path))

    def cordon_worker(self, path: str, worker_name: str) -> None:
        """Move every shard away from the present and future workers named `worker_name`."""
        self._change_group("PUT", build_target("group-cordons", path, worker_name=worker_name))

    def uncordon_worker(self, path: str, worker_name: str) -> None:
        """Remove the cordon of `worker_name`, if there is one."""
        self._change_group("DELETE", build_target("group-cordons", path, worker_name=worker_name))

    def cordon_label(self, path: str, key: str, value: str) -> None:
        """Move every shard away from the present and future workers whose label `key` has `value`."""
        self._change_group("PUT", build_target("group-cordons", path, label=f"{key}={value}"))

    def uncordon_label(self, path: str, key: str, value: str) -> None:
        """Remove the cordon of a label, if there is one."""
        self._change_group("DELETE", build_target("group-cordons", path, label=f"{key}={value}"))

    def set_shard_costs(self, path: str, costs: Mapping[int, int]) -> None:
        """Set the work of shards by index, relative to the default of 1. Each 1,024 costs are one request."""
        items = [{"index": index, "cost": cost} for index, cost in costs.items()]
        for start in range(0, len(items), _MAX_COSTS_PER_REQUEST):
            body = {"costs": items[start : start + _MAX_COSTS_PER_REQUEST]}
            self._change_group("PATCH", build_target("shard-costs", path), body)

    def disable_shard(self, path: str, index: int) -> None:
        """Revoke shard `index` and leave it without an owner. It does not count as unserved."""
        self._change_group("PUT", build_target("disabled-shards", path, index=index))

    def enable_shard(self, path: str, index: int) -> None:
        """Undo disable_shard()."""
        self._change_group("DELETE", build_target("disabled-shards", path, index=index))

    def pin_shard(self, path: str, index: int, worker_name: str) -> None:
        """Assign shard `index` to the worker named `worker_name`, whenever that can take shards."""
        self._change_group("PUT", build_target("group-pins", path, index=index, worker_name=worker_name))

    def unpin_shard(self, path: str, index: int) -> None:
        """Remove the pin of shard `index`, if there is one."""
        self._change_group("DELETE", build_target("group-pins", path, index=index))

    def list_groups(self, path: str = "/") -> list[GroupInfo]:
        """Return the groups at and below `path`."""
        pages = self._transport.read_pages("group-list", path)
        return [parse_group_info(group) for page in pages for group in page["groups"]]

    def get_group(self, path: str) -> Group:
        """Return the group with all its workers."""
        return parse_group(list(self._transport.read_pages("groups", path)))

    def list_shards(self, path: str) -> Iterator[ShardOwner]:
        """Yield the owner of each shard that has one, in order of index."""
        for page in self._transport.read_pages("shards", path):
            yield from map(parse_shard_owner, page["owners"])

    def list_unserved_shards(self, path: str) -> Iterator[UnservedShard]:
        """Yield the shards that are unowned or failing, or whose owner is unresponsive, in order of index."""
        for page in self._transport.read_pages("shards", path, filter="unserved"):
            yield from map(parse_unserved_shard, page["owners"])

    def open_shard_table(self, path: str) -> ShardTable:
        """Return a table of the group's owners that follows the cell."""
        return ShardTable(self._transport, path)

    def join_group(
        self,
        path: str,
        handler: Handler,
        *,
        prepare: Preparer | None = None,
        name: str = "",
        host: str = "",
        labels: Mapping[str, str] | None = None,
        weight: int = 1,
        value: str = "",
        lease: float = 12.0,
        shard_count: int | None = None,
        **settings: Unpack[GroupSettings],
    ) -> Worker:
        """Add a worker to the group, which calls `handler` on a thread of its own for each shard.

        Cordons and pins refer to `name`, by default HOST:PID, and routers see `value`. With `shard_count`,
        an absent group is created with `settings`. A crashed worker's shards move after `lease` seconds,
        and the cell avoids the new workers with its `name` or `host` for a backoff.

        `prepare` loads a shard, on a thread of its own, and returns the value of `Shard.prepared`. `handler`
        is called only after it has returned. In a planned move, the previous owner serves until then.
        """
        if not callable(handler) or inspect.iscoroutinefunction(handler):
            raise TypeError(
                f"handler is {handler!r}, expected a function that blocks while it serves a shard"
            )
        if prepare is not None and (not callable(prepare) or inspect.iscoroutinefunction(prepare)):
            raise TypeError(f"prepare is {prepare!r}, expected a function that blocks while it loads a shard")
        name = name or f"{socket.gethostname()}:{os.getpid()}"
        fields = {"weight": weight, "value": value, **encode_settings(settings)}
        if shard_count is not None:
            fields["shard_count"] = shard_count
        if labels:
            fields["labels"] = dict(labels)
        config = WorkerConfig(path, name, lease, fields, handler, prepare, host or socket.gethostname())
        return Worker(self._transport, config, self._workers)

    def _change_group(self, method: str, target: str, body: Json | None = None) -> None:
        self._writer.send(Request(method, target, body), None)

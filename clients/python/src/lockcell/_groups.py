"""The methods of Client that concern shard groups."""

import inspect
import os
import socket
from collections.abc import Iterator
from typing import Unpack

from ._group_models import (
    Group,
    GroupInfo,
    GroupSettings,
    ShardOwner,
    encode_settings,
    parse_group,
    parse_group_info,
    parse_shard_owner,
)
from ._membership import WorkerConfig
from ._models import Json
from ._shard import Handler
from ._shard_table import ShardTable
from ._transport import Request, Transport, build_target
from ._worker import Worker
from ._writer import Writer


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

    def open_shard_table(self, path: str) -> ShardTable:
        """Return a table of the group's owners that follows the cell."""
        return ShardTable(self._transport, path)

    def join_group(
        self,
        path: str,
        handler: Handler,
        *,
        name: str = "",
        weight: int = 1,
        value: str = "",
        lease: float = 12.0,
        shard_count: int | None = None,
        **settings: Unpack[GroupSettings],
    ) -> Worker:
        """Add a worker to the group, which calls `handler` on a thread of its own for each shard.

        Cordons and pins refer to `name`, by default HOST:PID, and routers see `value`. With `shard_count`,
        an absent group is created with `settings`. A crashed worker's shards move after `lease` seconds.
        """
        if not callable(handler) or inspect.iscoroutinefunction(handler):
            raise TypeError(
                f"handler is {handler!r}, expected a function that blocks while it serves a shard"
            )
        name = name or f"{socket.gethostname()}:{os.getpid()}"
        fields = {"weight": weight, "value": value, **encode_settings(settings)}
        if shard_count is not None:
            fields["shard_count"] = shard_count
        return Worker(self._transport, WorkerConfig(path, name, lease, fields, handler), self._workers)

    def _change_group(self, method: str, target: str, body: Json | None = None) -> None:
        self._writer.send(Request(method, target, body), None)

"""The client of one cell."""

import ssl
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Unpack

from .. import _client
from .._credentials import Credentials
from .._group_models import GroupSettings
from .._lease import SessionState
from .files import Mirror, Watch
from .runtime import ThreadRuntime, run_blocking
from .sessions import Session
from .shards import Ownership, Preparation, Shard, ShardTable, Worker
from .wrapping import ClosingWrapper, require_blocking, wrap_factory, wrap_iterator, wrap_method


class _Core(_client.Client):
    _create_runtime = ThreadRuntime


class Client(ClosingWrapper[_Core]):
    """A client of one cell. Safe for concurrent use by threads; create a new one after a fork.

    It has the arguments and methods of lockcell.aio.Client, and its methods block. close() drains all
    workers, and closes everything that the client has opened. As a context manager it closes itself.
    """

    def __init__(
        self,
        endpoints: Sequence[str] | str | None = None,
        *,
        credentials: Credentials | None = None,
        ssl_context: ssl.SSLContext | None = None,
        timeout: float = 30.0,
        attempt_timeout: float = 2.0,
        discovery: bool = True,
        insecure: bool = False,
        zone: str | None = None,
    ) -> None:
        self._core = _Core(
            endpoints,
            credentials=credentials,
            ssl_context=ssl_context,
            timeout=timeout,
            attempt_timeout=attempt_timeout,
            discovery=discovery,
            insecure=insecure,
            zone=zone,
        )

    get = wrap_method(_Core.get)
    get_files = wrap_method(_Core.get_files)
    put = wrap_method(_Core.put)
    delete = wrap_method(_Core.delete)
    commit = wrap_method(_Core.commit)
    list_directory = wrap_method(_Core.list_directory)
    list_pages = wrap_iterator(_Core.list_pages)
    watch = wrap_factory(_Core.watch, Watch)
    mirror = wrap_factory(_Core.mirror, Mirror)

    list_versions = wrap_iterator(_Core.list_versions)
    list_changes = wrap_iterator(_Core.list_changes)
    revert = wrap_method(_Core.revert)

    get_lock = wrap_method(_Core.get_lock)
    check_sequencer = wrap_method(_Core.check_sequencer)

    create_group = wrap_method(_Core.create_group)
    configure_group = wrap_method(_Core.configure_group)
    resize_group = wrap_method(_Core.resize_group)
    delete_group = wrap_method(_Core.delete_group)
    cordon_worker = wrap_method(_Core.cordon_worker)
    uncordon_worker = wrap_method(_Core.uncordon_worker)
    cordon_label = wrap_method(_Core.cordon_label)
    uncordon_label = wrap_method(_Core.uncordon_label)
    set_shard_costs = wrap_method(_Core.set_shard_costs)
    disable_shard = wrap_method(_Core.disable_shard)
    enable_shard = wrap_method(_Core.enable_shard)
    pin_shard = wrap_method(_Core.pin_shard)
    unpin_shard = wrap_method(_Core.unpin_shard)
    list_groups = wrap_method(_Core.list_groups)
    get_group = wrap_method(_Core.get_group)
    list_shards = wrap_iterator(_Core.list_shards)
    list_unserved_shards = wrap_iterator(_Core.list_unserved_shards)
    open_shard_table = wrap_factory(_Core.open_shard_table, ShardTable)

    get_traffic = wrap_method(_Core.get_traffic)
    set_path_quota = wrap_method(_Core.set_path_quota)
    set_principal_quota = wrap_method(_Core.set_principal_quota)
    list_quotas = wrap_method(_Core.list_quotas)

    def create_session(
        self,
        name: str = "",
        *,
        lease: float = 12.0,
        on_state_change: Callable[[SessionState], object] | None = None,
    ) -> Session:
        """Create a session, which is renewed in the background until it is closed.

        `on_state_change` is called on a thread of its own.
        """
        callback = None if on_state_change is None else require_blocking("on_state_change", on_state_change)
        return Session(run_blocking(self._core.create_session(name, lease=lease, on_state_change=callback)))

    def join_group(
        self,
        path: str,
        handler: Callable[[Shard], object],
        *,
        prepare: Callable[[Preparation], object] | None = None,
        name: str = "",
        host: str = "",
        labels: Mapping[str, str] | None = None,
        weight: int = 1,
        value: str = "",
        lease: float = 12.0,
        shard_count: int | None = None,
        **settings: Unpack[GroupSettings],
    ) -> Worker:
        """Add a worker to the group. Each call of `prepare` and of `handler` has a thread of its own.

        `handler` must return when its shard is no longer active. The other arguments are those of
        lockcell.aio.Client.join_group().
        """
        opening = self._core.join_group(
            path,
            _wrap_callback("handler", handler, Shard),
            prepare=None if prepare is None else _wrap_callback("prepare", prepare, Preparation),
            name=name,
            host=host,
            labels=labels,
            weight=weight,
            value=value,
            lease=lease,
            shard_count=shard_count,
            **settings,
        )
        return Worker(run_blocking(opening))

    def join_election(
        self,
        path: str,
        handler: Callable[[Ownership], object],
        *,
        name: str = "",
        value: str = "",
        lease: float = 12.0,
    ) -> Worker:
        """Add a candidate for the lock at `path`, which calls `handler` on a thread while it leads.

        `handler` must return when its ownership is no longer active. If it returns earlier, it resigns.
        """
        wrapped = _wrap_callback("handler", handler, Ownership)
        return Worker(
            run_blocking(self._core.join_election(path, wrapped, name=name, value=value, lease=lease))
        )


def _wrap_callback(
    name: str, function: Callable[[Any], object], wrap_argument: Callable[[Any], object]
) -> Callable[[Any], Any]:
    blocking_function = require_blocking(name, function)
    return lambda argument: blocking_function(wrap_argument(argument))

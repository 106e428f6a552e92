"""A router's copy of the owners of a group's shards."""

import math
from collections.abc import Awaitable, Callable
from typing import Self, TypeVar

from ._clock import read_clock
from ._errors import (
    HistoryCompactedError,
    LockcellError,
    NotFoundError,
    ShardNotServedError,
    UnavailableError,
)
from ._group_models import ShardOwner, parse_shard_owner
from ._models import Event
from ._ownership import draw_retry_delay
from ._transport import Transport
from ._watch import open_watch
from ._watched_copy import WatchedCopy

# The delay before route() sends a refused request to the same owner again doubles between these bounds.
_MIN_RETRY_DELAY_SECONDS = 0.005
_MAX_RETRY_DELAY_SECONDS = 0.25

_Result = TypeVar("_Result")


class ShardTable(WatchedCopy):
    """The owner of each shard, from Client.open_shard_table().

    It applies the events of one watch, so a move costs no read. An entry can be out of
    date: send its sequencer with each request, so that the worker can refuse one for another ownership.
    As a context manager it closes itself.
    """

    def __init__(self, transport: Transport, path: str) -> None:
        super().__init__(transport, path)
        self._owners: dict[int, ShardOwner] = {}
        self._shard_count = self._revision = 0
        self._error: LockcellError | None = None

    async def _open(self) -> Self:
        await self._read_owners()
        self._transport.runtime.spawn("lockcell-shard-table", self._run)
        return self

    @property
    def shard_count(self) -> int:
        """The group's number of shards, or 0 while it is deleted."""
        return self._shard_count

    @property
    def revision(self) -> int:
        """The table reflects every change up to this revision."""
        return self._revision

    @property
    def error(self) -> LockcellError | None:
        """Why the table is not following the cell, or None. It keeps trying."""
        return self._error

    def get_owner(self, index: int) -> ShardOwner | None:
        """Return the owner of shard `index` without a request, or None if it has none."""
        self._transport.check_not_inherited()
        with self._changed:
            return self._owners.get(index) if index < self._shard_count else None

    async def route(
        self, index: int, send: Callable[[ShardOwner], Awaitable[_Result]], timeout: float | None = None
    ) -> _Result:
        """Call `send` with the owner of shard `index`, and return its result. Without an owner, wait for one.

        `send` raises ShardNotServedError if the worker has refused the request or could not be dialed. It is
        then called again: at once when the owner changes, and otherwise after a short delay, because a new
        owner can still be starting. After `timeout` seconds, raise TimeoutError instead.
        """
        deadline = math.inf if timeout is None else read_clock() + timeout
        delay, refusal = _MIN_RETRY_DELAY_SECONDS, None
        while not self._has_ended():
            if index < 0 or 0 < self._shard_count <= index:
                raise IndexError(f"index is {index}, but group {self._path!r} has {self._shard_count} shards")
            owner = self.get_owner(index)
            try:
                if owner:
                    return await send(owner)
            except ShardNotServedError as error:
                refusal = error
            await self._wait_for_next_owner(index, owner, min(delay, deadline - read_clock()))
            if read_clock() >= deadline:
                message = f"shard {index} of group {self._path!r} was not served within {timeout} seconds"
                raise TimeoutError(message) from refusal
            delay = min(2 * delay, _MAX_RETRY_DELAY_SECONDS)
        raise UnavailableError("the shard table or the client is closed")

    async def wait_for_change(self, revision: int, timeout: float | None = None) -> int:
        """Return the table's revision once it differs from `revision`, or raise TimeoutError."""
        self._transport.check_not_inherited()
        with self._changed:
            if not await self._changed.wait_for(
                lambda: self._has_ended() or self._revision != revision, timeout
            ):
                raise TimeoutError(f"no shard of group {self._path!r} changed within {timeout} seconds")
            if self._has_ended():
                raise UnavailableError("the shard table or the client is closed")
            return self._revision

    async def _wait_for_next_owner(self, index: int, known: ShardOwner | None, timeout: float) -> None:
        with self._changed:
            await self._changed.wait_for(lambda: self._has_ended() or self.get_owner(index) != known, timeout)

    def _replace_owners(self, owners: dict[int, ShardOwner], shard_count: int, revision: int) -> None:
        with self._changed:
            self._owners, self._shard_count, self._revision = owners, shard_count, revision
            self._changed.notify_all()

    async def _read_owners(self) -> None:
        pages = self._transport.read_pages("shards", self._path)
        first_page = await anext(pages)
        owners = {body["index"]: parse_shard_owner(body) for body in first_page["owners"]}
        async for page in pages:
            owners.update((body["index"], parse_shard_owner(body)) for body in page["owners"])
        self._error = None
        self._replace_owners(owners, first_page["shard_count"], int(first_page["revision"]))

    async def _run(self) -> None:
        needs_read = False
        while not self._has_ended():
            try:
                if needs_read:
                    await self._read_owners()
                needs_read = True
                await self._apply_events()
            except HistoryCompactedError:
                continue
            except LockcellError as error:
                self._error = error
                if isinstance(error, NotFoundError):
                    self._replace_owners({}, 0, self._revision)
                with self._changed:
                    await self._changed.wait_for(self._has_ended, draw_retry_delay())
        self._stop()

    async def _apply_events(self) -> None:
        """Return when the shard count changes, which can turn locks that are held already into shards."""
        path, shard_count = f"{self._path}/shards", self._shard_count
        self._watch = await open_watch(self._transport, path, self._revision, recursive=True, locks=True)
        async with self._watch:
            # A move releases and grants a shard at one revision, so readers never see it unowned.
            while (
                not self._has_ended()
                and shard_count == self._shard_count
                and (events := await self._watch._take_revision())
            ):
                with self._changed:
                    if sum(map(self._apply_event, events)):
                        self._revision = events[0].revision
                        self._changed.notify_all()

    def _apply_event(self, event: Event) -> bool:
        """Return whether `event` concerns the table. A later page may have had a newer owner than `event`."""
        index, sequencer = event.shard_index, event.sequencer or 0
        # Other locks and groups can lie below a shard.
        if event.type == "group_changed" and event.path == f"{self._path}/shards":
            self._shard_count = event.shard_count or 0
        elif (
            index is None
            or event.type not in ("lock_acquired", "lock_released")
            or event.path != f"{self._path}/shards/{index}"
        ):
            return False
        elif index in self._owners and self._owners[index].sequencer > sequencer:
            pass
        elif event.type == "lock_released":
            self._owners.pop(index, None)
        else:
            self._owners[index] = ShardOwner(
                index, event.worker_name or "", event.value or b"", event.session_id or 0, sequencer
            )
        return True

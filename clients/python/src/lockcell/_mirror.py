"""A copy of a subtree that follows the cell."""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Self

from ._errors import LockcellError, UnavailableError
from ._models import File
from ._snapshot import Snapshot, apply_entries
from ._transport import Transport, build_target
from ._watch import open_watch
from ._watched_copy import WatchedCopy

# An idle mirror refreshes at this interval, which keeps its cursor within the retained history.
_REFRESH_INTERVAL_SECONDS = 5.0
_MAX_WATCH_RETRY_DELAY_SECONDS = 2.0


class _WorkingCopy:
    """The files at a cursor. They are a state of the cell only while the copy is complete."""

    def __init__(self, transport: Transport, path: str) -> None:
        self._transport, self._path = transport, path
        self._cursor: str | None = None
        self._is_complete = True
        self._files: dict[str, File] = {}
        # The copy of _files in the last snapshot, or None if _files has changed since.
        self._published_files: dict[str, File] | None = None

    async def refresh(self) -> Snapshot:
        """Return a state that the cell had during the call."""
        # The copy that a failed call left incomplete is completed at a revision from that call.
        while not self._is_complete:
            await self._apply_update()
        start_time = time.time()
        revision = await self._apply_update()
        while not self._is_complete:
            revision = await self._apply_update()
        if self._published_files is None:
            self._published_files = self._files.copy()
        return Snapshot(self._published_files, revision, start_time)

    async def _apply_update(self) -> int:
        target = build_target("trees", self._path, cursor=self._cursor)
        update = await self._transport.read_json(target)
        if update["clears_copy"]:
            self._files, self._published_files = {}, None
        if apply_entries(self._files, update["files"]):
            self._published_files = None
        self._cursor, self._is_complete = update["cursor"], update["is_complete"]
        return int(update["revision"])


@dataclass(frozen=True)
class _RefreshResult:
    number: int
    # From the last refresh that succeeded.
    snapshot: Snapshot
    error: Exception | None = None


class Mirror(WatchedCopy):
    """The file at a path and all files below it, from Client.mirror().

    It exposes only states that the cell had at one revision, and may skip some. It stays current across
    failovers, compacted history and a restore. As a context manager it closes itself.
    """

    def __init__(self, transport: Transport, path: str) -> None:
        transport.check_not_inherited()
        super().__init__(transport, path)
        self._result = _RefreshResult(0, Snapshot({}, 0, 0))
        self._started_count = 0
        self._is_refresh_requested = False

    async def _open(self) -> Self:
        try:
            for run in (self._run_refreshes, self._run_watches):
                self._transport.runtime.spawn("lockcell-mirror", run)
            await self.read()
        except BaseException:
            self._stop()
            raise
        return self

    async def read(self) -> Snapshot:
        """Return a snapshot that reflects every write that was acknowledged before the call.

        If nothing has changed, that takes one small round trip, which concurrent calls share.
        """
        self._transport.check_not_inherited()
        earlier_count = self._started_count
        self._request_refresh()
        result = await self._wait_for_result(lambda result: result.number > earlier_count)
        if result.error:
            raise result.error
        return result.snapshot

    def read_cached(self) -> Snapshot:
        """Return the newest snapshot without a request. Its `confirmed_at` shows how stale it can be."""
        return self._result.snapshot

    async def wait_for_change(self, previous: Snapshot, timeout: float | None = None) -> Snapshot:
        """Return the newest snapshot once a file has changed since `previous`, or raise TimeoutError.

        It also returns after the mirror had to read all files again. After an error the mirror stays usable.
        """
        self._transport.check_not_inherited()
        earlier = self._result

        def has_change(result: _RefreshResult) -> bool:
            return result.snapshot._files is not previous._files

        result = await self._wait_for_result(
            lambda result: has_change(result) or (result.error is not None and result is not earlier), timeout
        )
        if result.error and not has_change(result):
            raise result.error
        return result.snapshot

    def _request_refresh(self) -> None:
        with self._changed:
            if not self._is_refresh_requested:
                self._is_refresh_requested = True
                self._changed.notify_all()

    async def _wait_for_result(
        self, is_accepted: Callable[[_RefreshResult], bool], timeout: float | None = None
    ) -> _RefreshResult:
        with self._changed:
            if not await self._changed.wait_for(
                lambda: self._has_ended() or is_accepted(self._result), timeout
            ):
                raise TimeoutError(f"no file at or below {self._path!r} changed within {timeout} seconds")
            result = self._result
        if self._has_ended():
            raise UnavailableError("the mirror or the client is closed")
        return result

    async def _run_refreshes(self) -> None:
        copy = _WorkingCopy(self._transport, self._path)
        while True:
            with self._changed:
                await self._changed.wait_for(
                    lambda: self._is_refresh_requested or self._has_ended(), _REFRESH_INTERVAL_SECONDS
                )
                if self._has_ended():
                    self._changed.notify_all()
                    return
                self._is_refresh_requested = False
                self._started_count += 1
            try:
                result = _RefreshResult(self._started_count, await copy.refresh())
            except Exception as error:
                result = _RefreshResult(self._started_count, self._result.snapshot, error)
            with self._changed:
                self._result = result
                self._changed.notify_all()

    async def _run_watches(self) -> None:
        """Request a refresh for each event. The events are not applied, so a lost one does no harm."""
        while not self._has_ended():
            try:
                self._watch = await open_watch(self._transport, self._path, None, recursive=True, locks=False)
                async with self._watch:
                    self._request_refresh()
                    while not self._has_ended() and await self._watch._take_revision():
                        self._request_refresh()
            except LockcellError:
                self._request_refresh()
                with self._changed:
                    delay = random.uniform(0, _MAX_WATCH_RETRY_DELAY_SECONDS)
                    await self._changed.wait_for(self._has_ended, delay)
        self._stop()

"""Watches and mirrors."""

from typing import Self

from .. import _mirror, _watch
from .._models import Event
from .._snapshot import Snapshot
from .runtime import run_blocking
from .wrapping import ClosingWrapper, wrap_method


class Watch(ClosingWrapper[_watch.Watch]):
    """An iterator over events, from Client.watch(). As a context manager it closes itself.

    When a replica fails, the watch resumes on another one, and no event is lost or repeated. If none
    answers within the client's timeout, next() raises UnavailableError and can be called again. One
    thread may iterate while another, or a signal handler, calls close().
    """

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        event = run_blocking(self._core._take_event())
        if event is None:
            raise StopIteration
        return event


class Mirror(ClosingWrapper[_mirror.Mirror]):
    """The file at a path and all files below it, from Client.mirror(). Safe for concurrent use by threads.

    Two background threads keep it current. As a context manager it closes itself.
    """

    read = wrap_method(_mirror.Mirror.read)
    wait_for_change = wrap_method(_mirror.Mirror.wait_for_change)

    def read_cached(self) -> Snapshot:
        """Return the newest snapshot without a request. Its `confirmed_at` shows how stale it can be."""
        return self._core.read_cached()

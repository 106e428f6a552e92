"""Mutexes that a signal handler can release on behalf of the code that it has interrupted."""

import contextlib
import threading
import time
import weakref
from collections.abc import Iterator

_REACQUIRE_INTERVAL_SECONDS = 0.001

_references: "set[weakref.ref[threading.RLock]]" = set()


def create_mutex() -> "threading.RLock":
    mutex = threading.RLock()
    _references.add(weakref.ref(mutex, _references.discard))
    return mutex


@contextlib.contextmanager
def release_owned_mutexes() -> Iterator[None]:
    """Release the calling thread's mutexes until the block ends, so that it can wait for other threads."""
    released = []  # A mutex appears once for each level of recursion.
    try:
        for reference in _references.copy():
            with contextlib.suppress(RuntimeError):  # The thread does not own the mutex.
                while mutex := reference():
                    mutex.release()
                    released.append(mutex)
        yield
    finally:
        # The original order of acquisition is unknown, and blocking in another order could deadlock.
        while not _try_acquire_all(released):
            time.sleep(_REACQUIRE_INTERVAL_SECONDS)


def _try_acquire_all(mutexes: "list[threading.RLock]") -> bool:
    for index, mutex in enumerate(mutexes):
        if not mutex.acquire(blocking=False):
            for acquired in mutexes[:index]:
                acquired.release()
            return False
    return True

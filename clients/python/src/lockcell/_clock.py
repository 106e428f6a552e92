"""The clock on which leases and timeouts are measured."""

import sys
import time


def read_clock() -> float:
    """Return seconds on a clock that never steps and keeps running while the machine is suspended."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    if sys.platform == "darwin":
        return time.clock_gettime(time.CLOCK_MONOTONIC)
    return time.monotonic()

"""A trace function stands in for a signal handler: it also runs on the interrupted thread, between lines."""

import contextlib
import gc
import itertools
import signal
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from types import FrameType
from typing import Any

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until

import lockcell


def run_calls(client: lockcell.Client) -> None:
    with contextlib.suppress(lockcell.LockcellError), client, client.watch("/a") as watch:
        with client.create_session() as session, session.acquire(f"/locks/{session.id}") as lock:
            client.put("/a", "", fence=lock)
        next(watch, None)


def close_at_new_line(client: lockcell.Client, visited_lines: list[tuple[str, int]]) -> None:
    """Run the calls, and close `client` at the first line of the package that is not in `visited_lines`."""

    def trace_line(frame: FrameType, event: str, _: object) -> Any:
        line = (frame.f_globals["__name__"], frame.f_lineno)
        if not line[0].startswith("lockcell"):
            return None
        if event == "line" and line not in visited_lines:
            visited_lines.append(line)
            sys.settrace(None)
            client.close()
        return trace_line

    sys.settrace(trace_line)
    run_calls(client)


def test_close_can_interrupt_every_line(cell: LocalCell) -> None:
    visited_lines: list[tuple[str, int]] = []
    for run_count in itertools.count(1):
        client = lockcell.Client(cell.http_addresses)
        thread = threading.Thread(target=close_at_new_line, args=(client, visited_lines), daemon=True)
        thread.start()
        thread.join(TIMEOUT_SECONDS)
        assert not thread.is_alive(), f"deadlock after close() at {visited_lines[-1]}"
        if len(visited_lines) < run_count:
            break
    assert len(visited_lines) > 200


def test_close_in_a_signal_handler_ends_a_watch_and_releases_locks(
    cell: LocalCell, client: lockcell.Client
) -> None:
    client.create_session(lease=60).acquire("/lock")
    watch = client.watch("/a")
    signal.signal(signal.SIGUSR1, lambda *_: client.close())
    threading.Timer(0.1, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1)).start()
    assert list(watch) == []
    assert not cell.create_client().get_lock("/lock").holders


@pytest.mark.parametrize("call_name", ["worker", "watch"])
def test_signal_to_another_thread_ends_a_wait(
    cell: LocalCell, client: lockcell.Client, call_name: str
) -> None:
    """The kernel may deliver a signal to any thread, which interrupts no wait of the main thread."""
    cell.run_command("shards", "create", "/group", "--count=1")
    worker, watch = client.join_group("/group", lambda shard: None, name="worker"), client.watch("/a")
    signal.signal(signal.SIGUSR1, lambda *_: client.close())
    threading.Timer(0.2, lambda: signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)).start()
    timed_out = threading.Event()

    def end_wait() -> None:
        timed_out.set()
        client.close()

    watchdog = threading.Timer(TIMEOUT_SECONDS, end_wait)
    watchdog.start()
    if call_name == "worker":
        worker.wait()
    else:
        assert list(watch) == []
    watchdog.cancel()
    assert not timed_out.is_set()


@pytest.mark.parametrize("mutex_name", ["backoff", "transport", "writer"])
def test_close_drains_a_worker_while_the_interrupted_call_owns_a_mutex(
    cell: LocalCell, client: lockcell.Client, mutex_name: str
) -> None:
    is_serving = threading.Event()

    def save_state(shard: lockcell.Shard) -> None:
        is_serving.set()
        shard.wait_until_stopped()
        client.put("/state", "saved", fence=shard)

    client.join_group("/group", save_state, shard_count=1, lease=60, start_delay=0)
    assert is_serving.wait(TIMEOUT_SECONDS)
    mutexes: dict[str, Any] = {
        "backoff": client._core._transport._shared_backoff._changed,
        "transport": client._core._transport._mutex,
        "writer": vars(client._core._writer._creation_lock)["_mutex"],
    }
    with mutexes[mutex_name], mutexes[mutex_name]:
        client.close()
        observer = cell.create_client()
        assert observer.get("/state").content == b"saved"
        assert observer.get_group("/group").workers == []


def interrupt_at_new_location(call: Callable[[], object], visited_locations: set[object]) -> bool:
    """Run `call`, and raise KeyboardInterrupt at its first location that is not in `visited_locations`.

    CPython runs signal handlers at the start of a function and after the call of a built-in one. Return False
    if there was no such location.
    """

    def raise_interrupt(frame: FrameType, event: str, _: object) -> None:
        module_name, function_name = frame.f_globals["__name__"], frame.f_code.co_name
        caller = frame.f_back or frame
        is_called_by_package = caller.f_globals["__name__"].startswith("lockcell")
        is_mutex_method = module_name == "threading" and function_name in ("__enter__", "__exit__")
        is_selected = module_name.startswith("lockcell") or (is_called_by_package and is_mutex_method)
        location = (frame.f_code, frame.f_lasti, event, caller.f_code)
        if is_selected and event in ("call", "c_return") and location not in visited_locations:
            visited_locations.add(location)
            raise KeyboardInterrupt

    location_count = len(visited_locations)
    sys.setprofile(raise_interrupt)
    try:
        with contextlib.suppress(KeyboardInterrupt):
            call()
    finally:
        sys.setprofile(None)
    return len(visited_locations) > location_count


# An interrupt can leave a socket to the garbage collector, or occur in a finalizer.
@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("call_name", ["acquire_free", "acquire_held", "run_with_lock", "put"])
def test_interrupt_at_any_location_leaks_nothing(client: lockcell.Client, call_name: str) -> None:
    session = client.create_session(lease=60)
    client.create_session(lease=60).acquire("/held")
    locks: list[lockcell.Lock] = []
    calls: dict[str, Callable[[], object]] = {
        "acquire_free": lambda: locks.append(session.acquire("/free")),
        "acquire_held": lambda: session.try_acquire("/held"),
        "run_with_lock": lambda: session.run_with_lock("/free", lambda lock: lock.is_valid),
        "put": lambda: client.put("/a", ""),
    }
    visited_locations: set[object] = set()
    executor = ThreadPoolExecutor(1)
    while interrupt_at_new_location(calls[call_name], visited_locations):
        while locks:  # A finalizer has suppressed the interrupt.
            locks.pop().release()
        # Another thread would block on a leaked mutex, and get AlreadyHeldError for a leaked claim.
        executor.submit(calls[call_name]).result(TIMEOUT_SECONDS)
        while locks:
            locks.pop().release()
    executor.shutdown()
    assert len(visited_locations) > 50
    gc.collect()
    numbers = (client._core._writer._lease or session._core._lease).numbers
    with numbers.allocate_id() as request_id:
        wait_until(lambda: numbers.get_lowest_outstanding() == request_id.number)


OPEN_WINDOW = pytest.mark.xfail(strict=True, raises=lockcell.AlreadyHeldError, reason="python-11")


@pytest.mark.parametrize(
    "method_name",
    [pytest.param("__enter__", marks=OPEN_WINDOW), pytest.param("__exit__", marks=OPEN_WINDOW), "release"],
)
def test_interrupt_at_the_boundary_of_a_with_block_releases_the_lock(
    client: lockcell.Client, method_name: str
) -> None:
    def raise_interrupt(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and frame.f_code is getattr(lockcell.Lock, method_name).__code__:
            raise KeyboardInterrupt

    session = client.create_session(lease=60)
    sys.setprofile(raise_interrupt)
    try:
        with pytest.raises(KeyboardInterrupt), session.acquire("/lock"):
            pass
    finally:
        sys.setprofile(None)
    session.acquire("/lock").release()

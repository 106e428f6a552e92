"""A trace function stands in for a signal handler: it also runs on the interrupted thread, between lines."""

import contextlib
import itertools
import signal
import sys
import threading
from types import FrameType
from typing import Any

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell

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

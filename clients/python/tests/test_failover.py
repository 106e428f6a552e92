import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until

import lockcell


def test_counter_and_watch_are_exact_during_failovers(cell: LocalCell, client: lockcell.Client) -> None:
    """A duplicate, lost or unprotected write would change the count or the revisions in the watch."""
    start_revision = client.put("/counter", "0")
    revisions: list[int] = []
    state_changes: list[lockcell.SessionState] = []
    stop = threading.Event()

    def increment_counter(worker: lockcell.Client) -> None:
        session = worker.create_session(on_state_change=state_changes.append)
        while not stop.is_set():
            with session.acquire("/lock", timeout=TIMEOUT_SECONDS) as lock:
                value = int(worker.get("/counter").content)
                revisions.append(worker.put("/counter", str(value + 1), fence=lock))

    def wait_for_progress() -> None:
        expected_count = len(revisions) + 10
        wait_until(lambda: len(revisions) >= expected_count)

    def collect_revisions() -> list[int]:
        with client.watch("/counter", after_revision=start_revision) as watch:
            return [
                event.revision
                for event in itertools.takewhile(lambda event: event.type == "file_modified", watch)
            ]

    with ThreadPoolExecutor(max_workers=7) as executor:
        watcher = executor.submit(collect_revisions)
        workers = [executor.submit(increment_counter, cell.create_client()) for _ in range(6)]
        try:
            for fault_index in range(8):
                primary = cell.wait_for_primary()
                replica = cell.get_current_replica(client) if fault_index % 2 else primary
                inject, repair = (
                    (replica.pause, replica.resume) if fault_index < 2 else (replica.kill, replica.start)
                )
                wait_for_progress()
                inject()
                wait_for_progress()
                repair()
        finally:
            stop.set()
            failures = [worker.exception() for worker in workers]
            final_value = int(client.get("/counter").content)
            client.delete("/counter")
    assert not any(failures)
    assert final_value == len(revisions)
    assert watcher.result() == revisions
    assert state_changes == []


def test_wait_moves_away_from_a_silent_replica(cell: LocalCell, client: lockcell.Client) -> None:
    held = cell.create_client().create_session().acquire("/lock")
    with ThreadPoolExecutor() as executor, client:
        waiter = executor.submit(client.create_session().acquire, "/lock")
        wait_until(lambda: client.get_lock("/lock").waiters)
        cell.get_current_replica(client).pause()
        held.release()
        assert client.check_sequencer("/lock", waiter.result(TIMEOUT_SECONDS).sequencer)


def test_errors_say_whether_a_write_may_have_taken_effect(cell: LocalCell, client: lockcell.Client) -> None:
    writer = cell.create_client(timeout=1, attempt_timeout=0.1)
    # Without TLS, a client sends no data to a replica that has never answered. Each one must get a copy.
    for endpoint in writer._transport._endpoints:
        with endpoint.borrow_connection(TIMEOUT_SECONDS, wait=0):
            pass
    with cell.pause_all(), pytest.raises(lockcell.OutcomeUnknownError) as unknown:
        writer.put("/a", "once", if_absent=True)
    revision = client.put("/a", "once", if_absent=True, request_id=unknown.value.request_id)
    assert client.get("/a").revision == revision

    for replica in cell.replicas:
        replica.kill()
    with pytest.raises(lockcell.UnavailableError, match="refused"):
        cell.create_client(timeout=0.5).put("/a", "never")

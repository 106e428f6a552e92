import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until

import lockcell
from lockcell._clock import read_clock
from lockcell._threaded.runtime import run_blocking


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


def test_wait_leaves_a_silent_replica_that_renewals_do_not_use(
    cell: LocalCell, client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("lockcell._session._POLL_SECONDS", 1.0)
    held = cell.create_client().create_session().acquire("/lock")
    session, replica = client.create_session(), cell.get_current_replica(client)
    with ThreadPoolExecutor() as executor, client:
        waiter = executor.submit(session.acquire, "/lock")
        wait_until(lambda: client.get_lock("/lock").waiters)
        # This acknowledges the waiting acquire, so the wait outlasts its stored result.
        session.acquire("/other").release()
        # An idle connection that the replica has closed has the same effect.
        client._core._transport.report_failure(client._core._transport._endpoints[0], ConnectionResetError())
        replica.pause()
        held.release()
        assert client.check_sequencer("/lock", waiter.result(TIMEOUT_SECONDS).sequencer)


def test_watch_leaves_a_silent_replica(
    cell: LocalCell, client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("lockcell._watch._HEARTBEAT_INTERVAL_SECONDS", 0.1)
    with ThreadPoolExecutor() as executor, client.watch("/a") as watch:
        event = executor.submit(watch.__next__)
        cell.get_current_replica(client).pause()
        assert cell.create_client().put("/a", "") == event.result(TIMEOUT_SECONDS).revision


def test_short_lease_survives_a_silent_replica(cell: LocalCell) -> None:
    lease_seconds = 6
    client = cell.create_client(attempt_timeout=lease_seconds)
    primary = cell.wait_for_primary()
    client._core._transport._endpoints.sort(key=lambda endpoint: endpoint.address == primary.http_address)
    lock = client.create_session(lease=lease_seconds).acquire("/lock")
    cell.get_current_replica(client).pause()
    time.sleep(1.5 * lease_seconds)
    assert client.check_sequencer("/lock", lock.sequencer)


def test_errors_say_whether_a_write_may_have_taken_effect(cell: LocalCell, client: lockcell.Client) -> None:
    writer = cell.create_client(timeout=1, attempt_timeout=0.1)
    run_blocking(writer._core._writer._get_lease(read_clock() + TIMEOUT_SECONDS))
    # Without TLS, a client sends no data to a replica that has never answered. Each one must get a copy.
    for endpoint in writer._core._transport._endpoints:
        with run_blocking(endpoint.borrow_connection(TIMEOUT_SECONDS, wait=0)):
            pass
    with cell.pause_all(), pytest.raises(lockcell.OutcomeUnknownError) as unknown:
        writer.put("/a", "once", if_absent=True)
    # Neither a later request of the writer nor its close drops that result.
    writer._core._transport.timeout = writer._core._transport.attempt_timeout = TIMEOUT_SECONDS
    writer.put("/b", "")
    writer.close()
    revision = client.put("/a", "once", if_absent=True, request_id=unknown.value.request_id)
    assert client.get("/a").revision == revision

    for replica in cell.replicas:
        replica.kill()
    with pytest.raises(lockcell.UnavailableError, match="refused"):
        cell.create_client(timeout=0.5).put("/a", "never")


def test_session_needs_no_new_connection_after_a_pause_of_the_cell(cell: LocalCell) -> None:
    """A process that has enough CPU for its renewals can have too little for a TLS handshake with each."""
    client = cell.create_client(address=cell.http_addresses[0])
    session = client.create_session(lease=60)
    endpoint = client._core._transport.get_current_endpoint()
    with run_blocking(endpoint.borrow_connection(TIMEOUT_SECONDS, wait=0)) as connection:
        pass
    session._core._lease._renewal_timeout = 0.1
    with cell.pause_all():
        run_blocking(session._core._lease._send_renewal())
    assert not connection.is_closed
    wait_until(endpoint.recover_connections)
    with run_blocking(endpoint.borrow_connection(TIMEOUT_SECONDS, wait=0)) as reused:
        assert reused is connection

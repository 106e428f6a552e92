"""With FULL_SIZE_TESTS=1, nginx has its default timeout of 60 s and the load runs ten times as long."""

import contextlib
import functools
import itertools
import os
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until, with_stable_primary
from nginx import DEFAULT_CONFIG, SHIPPED_CONFIG, start_nginx

import lockcell

IS_FULL_SIZE = bool(os.environ.get("FULL_SIZE_TESTS"))


def test_waits_and_watches_outlast_the_proxy_timeout(
    cell: LocalCell, client: lockcell.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    config, wait_seconds = DEFAULT_CONFIG, 80
    if not IS_FULL_SIZE:
        config, wait_seconds = config + "proxy_read_timeout 3s;", 4
        monkeypatch.setattr("lockcell._session._POLL_SECONDS", 0.25)
    address = start_nginx(cell, tmp_path, config)
    state_changes: list[lockcell.SessionState] = []
    grant_order: list[int] = []

    def create_session() -> lockcell.Session:
        return cell.create_client(address=address).create_session(on_state_change=state_changes.append)

    def wait_for_lock(index: int) -> None:
        with create_session().acquire("/lock", timeout=wait_seconds + TIMEOUT_SECONDS):
            grant_order.append(index)

    held = create_session().acquire("/lock")
    watch = cell.create_client(address=address).watch("/lock", locks=True)
    with ThreadPoolExecutor(max_workers=5) as executor:
        waiters = []
        for index in range(5):
            waiters.append(executor.submit(wait_for_lock, index))
            wait_until(lambda: len(client.get_lock("/lock").waiters) == len(waiters))
        time.sleep(wait_seconds)
        held.release()
    assert [waiter.exception() for waiter in waiters] == [None] * 5
    assert grant_order == list(range(5))
    expected_events = ["waiter_added"] * 5 + ["lock_released", "lock_acquired"] * 5
    with watch:
        assert [next(watch).type for _ in expected_events] == expected_events
    assert state_changes == []


def test_load_is_exact_and_stores_no_results_during_primary_kills(
    cell: LocalCell, client: lockcell.Client, tmp_path: Path
) -> None:
    worker_count, kill_count = (16, 30) if IS_FULL_SIZE else (4, 3)
    address = start_nginx(cell, tmp_path, SHIPPED_CONFIG)
    start_revision = client.put("/counter", f"{0:09}")
    initial_bytes = cell.get_stored_bytes()
    watch = cell.create_client(address=address).watch("/counter", after_revision=start_revision)
    revisions: list[int] = []
    sequencers: list[int] = []
    state_changes: list[lockcell.SessionState] = []
    stop = threading.Event()

    def run_worker(worker: lockcell.Client, path: str) -> None:
        session = worker.create_session(on_state_change=state_changes.append)
        while not stop.is_set():
            # A second execution of the put or the delete would fail its condition.
            content = os.urandom(100)
            revision = worker.put(path, content, if_absent=True)
            assert worker.get(path) == lockcell.File(content, revision)
            worker.delete(path, if_revision=revision)
            with session.acquire("/lock", timeout=TIMEOUT_SECONDS) as lock:
                sequencers.append(lock.sequencer)
                assert int(worker.get("/counter").content) == len(revisions)
                revisions.append(worker.put("/counter", f"{len(revisions) + 1:09}", fence=lock))

    def collect_revisions() -> list[int]:
        with watch:
            events = itertools.takewhile(lambda event: event.type == "file_modified", watch)
            return [event.revision for event in events]

    def has_reached(expected_count: int) -> bool:
        return len(revisions) >= expected_count

    with ThreadPoolExecutor(max_workers=worker_count + 1) as executor:
        watcher = executor.submit(collect_revisions)
        workers = [
            executor.submit(run_worker, cell.create_client(address=address), f"/files/{index}")
            for index in range(worker_count)
        ]
        try:
            for _ in range(kill_count):
                primary = cell.wait_for_primary()
                for step in (primary.kill, primary.start):
                    wait_until(functools.partial(has_reached, len(revisions) + 5 * worker_count))
                    step()
        finally:
            stop.set()
            failures = [worker.exception() for worker in workers]
            final_bytes = cell.get_stored_bytes()
            client.delete("/counter")
    print(f"{len(revisions)} iterations; stored bytes: {initial_bytes} before, {final_bytes} after")
    assert failures == [None] * worker_count
    assert sequencers == sorted(set(sequencers))
    assert watcher.result() == revisions
    assert state_changes == []
    assert final_bytes == initial_bytes


@with_stable_primary
def test_shipped_config_resends_only_repeatable_requests(cell: LocalCell, tmp_path: Path) -> None:
    address = start_nginx(cell, tmp_path, SHIPPED_CONFIG)
    primary = cell.wait_for_primary()
    next(replica for replica in cell.replicas if replica is not primary).kill()

    def collect_statuses(method: str, headers: dict[str, str]) -> set[int]:
        statuses = set()
        for _ in range(2 * len(cell.replicas)):
            with contextlib.closing(HTTPConnection(address, timeout=TIMEOUT_SECONDS)) as connection:
                connection.request(method, "/v1/files/a", headers=headers)
                statuses.add(connection.getresponse().status)
        return statuses

    assert collect_statuses("PUT", {}) == {200, 502}
    assert collect_statuses("PUT", {"Idempotency-Key": "key"}) == {200}
    assert collect_statuses("GET", {}) == {200}
    assert collect_statuses("GET", {"Host": "example.com"}) == {403}


@with_stable_primary
@pytest.mark.parametrize("request_line", ["GET /v1/discovery", "POST /v1/sessions/1/renew"])
def test_shipped_config_sends_no_further_renewal_to_a_silent_replica(
    cell: LocalCell, tmp_path: Path, request_line: str
) -> None:
    silent_listener = cell.resources.enter_context(socket.create_server(("127.0.0.1", 0)))
    silent_server = f"server 127.0.0.1:{silent_listener.getsockname()[1]}"
    address = start_nginx(cell, tmp_path, SHIPPED_CONFIG.replace("server 127.0.0.1:7505", silent_server))
    method, target = request_line.split()
    unanswered_count = 0
    for _ in range(20):
        connection = cell.resources.enter_context(
            contextlib.closing(HTTPConnection(address, timeout=TIMEOUT_SECONDS))
        )
        connection.request(method, target)
        if silent_listener in select.select([silent_listener, connection.sock], [], [], TIMEOUT_SECONDS)[0]:
            cell.resources.enter_context(silent_listener.accept()[0])
            unanswered_count += 1
        else:
            connection.getresponse().read()
    assert unanswered_count == 1


@pytest.mark.parametrize("uses_tls", [True])
def test_shipped_config_forwards_any_path_and_body_with_tls(cell: LocalCell, tmp_path: Path) -> None:
    config = SHIPPED_CONFIG.replace("# proxy_ssl", "proxy_ssl").replace("http://", "https://")
    config = config.replace("lockcell/nginx.", "lockcell/operator.")
    address = start_nginx(cell, tmp_path, config.replace("/etc/lockcell", f"{tmp_path}/certs"))
    client, transaction = cell.create_client(address=address), lockcell.Transaction()
    names = [f"a b+%2F?#ü{index}" for index in range(4)]
    for name in names:
        transaction.put(f"/{name}", b"x" * (256 << 10))
    client.commit(transaction)
    with pytest.raises(lockcell.InvalidArgumentError):
        client.put("/b/../a", "")
    assert [entry.name for entry in client.list_directory("/").entries] == names

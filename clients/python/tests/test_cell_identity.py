"""A running client keeps its cell, unless a cell that was restored from it has replaced it."""

import contextlib
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, Replica, wait_until
from nginx import SHIPPED_CONFIG, start_nginx
from test_discovery import start_member

import lockcell
from lockcell._threaded.runtime import run_blocking


def start_foreign_replica(cell: LocalCell, binary: str, replaced: Replica) -> Replica:
    """Stop `replaced`, and start an uninitialized replica of another cell at its HTTP address."""
    replaced.kill()
    foreign = Replica("foreign", cell.resources)
    foreign.http_address = replaced.http_address
    start_member(cell, foreign, [binary, "serve"], [])
    host, port = foreign.http_address.split(":")

    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0

    wait_until(is_listening)
    return foreign


def initialize_replica(cell: LocalCell, replica: Replica) -> None:
    cell._run("init", f"--endpoints={replica.client_address}").check_returncode()


def prefer_address(client: lockcell.Client, address: str) -> None:
    for endpoint in client._core._transport._endpoints:
        if endpoint.address != address:
            client._core._transport.demote_endpoint(endpoint)


def test_connection_to_an_uninitialized_replica_leads_to_no_other_cell(cell: LocalCell, binary: str) -> None:
    client = cell.create_client(address=",".join(cell.http_addresses))
    client.put("/a", "")
    foreign = start_foreign_replica(cell, binary, cell.replicas[0])
    endpoint = client._core._transport._discovery.configured[0]
    endpoint.close_idle_connections()
    with contextlib.suppress(ConnectionRefusedError):
        run_blocking(endpoint.fetch_identity(TIMEOUT_SECONDS))
    initialize_replica(cell, foreign)
    prefer_address(client, foreign.http_address)
    client.put("/b", "")
    assert not cell.create_client(address=foreign.http_address).list_directory("/").entries


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_outage_moves_no_client_to_an_unrelated_cell(
    cell: LocalCell, binary: str, tmp_path: Path, uses_proxy: bool
) -> None:
    client = cell.create_client(address=start_nginx(cell, tmp_path, SHIPPED_CONFIG) if uses_proxy else None)
    lock = client.create_session(lease=60).acquire("/lock")
    foreign = start_foreign_replica(cell, binary, cell.replicas[0])
    initialize_replica(cell, foreign)
    for replica in cell.replicas[1:]:
        replica.kill()
    client._core._transport.timeout = 1
    with pytest.raises(lockcell.UnavailableError):
        client.put("/a", "")
    with pytest.raises(lockcell.UnavailableError):
        client.watch("/a")
    client._core._transport.timeout = TIMEOUT_SECONDS
    assert not cell.create_client(address=foreign.http_address).list_directory("/").entries
    for replica in cell.replicas[1:]:
        replica.start()
    client.put("/a", "", fence=lock)


@pytest.mark.parametrize("uses_proxy", [False, True])
def test_restore_ends_open_calls_sessions_and_watches(
    cell: LocalCell, tmp_path: Path, uses_proxy: bool
) -> None:
    client = cell.create_client(address=start_nginx(cell, tmp_path, SHIPPED_CONFIG) if uses_proxy else None)
    client.put("/a", "saved")
    cell.run_command("backup", "save", "cell.backup")
    session, watch = client.create_session(lease=60), client.watch("/a")
    lock = session.acquire("/lock")
    for replica in cell.replicas:
        replica.kill()
    with ThreadPoolExecutor() as executor:
        writes = [executor.submit(client.put, "/a", "late", request_id=key) for key in (None, "key")]
        cell.restore("cell.backup")
    assert all("has replaced cell" in str(write.exception()) for write in writes)
    assert client.get("/a").content == b"saved"
    assert session.state is lockcell.SessionState.EXPIRED
    with pytest.raises(lockcell.SessionExpiredError):
        lock.release()
    with watch, pytest.raises(lockcell.HistoryCompactedError):
        next(watch)
    client.put("/a", "new")

    cell.restore("cell.backup")
    assert client.get("/a").content == b"saved"


def test_restored_copy_replaces_no_cell_that_still_answers(cell: LocalCell, binary: str) -> None:
    client = cell.create_client()
    cell.run_command("backup", "save", "cell.backup")
    client.put("/a", "newer")
    copy = start_foreign_replica(cell, binary, cell.replicas[0])
    copy.kill()
    data_flag = f"--data-dir={cell._directory / 'copy'}"
    cell._run("backup", "restore", "cell.backup", data_flag).check_returncode()
    copy.command = [data_flag if flag.startswith("--data-dir") else flag for flag in copy.command]
    copy.start()
    initialize_replica(cell, copy)
    client._core._transport._discovery.configured[0].close_idle_connections()
    prefer_address(client, copy.http_address)
    assert client.get("/a").content == b"newer"


@pytest.mark.parametrize("uses_tls", [True])
def test_worker_waits_for_its_access_rule_after_a_restore(
    cell: LocalCell, caplog: pytest.LogCaptureFixture
) -> None:
    cell._issue_certificate("worker")
    cell.run_command("shards", "create", "/group", "--count=1")
    cell.run_command("acl", "set", "/other", "worker", "read,write,lock")
    cell.run_command("backup", "save", "cell.backup")
    cell.run_command("acl", "set", "/group", "worker", "read,write,lock")
    with (
        lockcell.Client(cell.http_addresses, ssl_context=cell.create_ssl_context("worker")) as client,
        client.join_group("/group", lockcell.Shard.wait_until_stopped, lease=60) as worker,
    ):
        cell.restore("cell.backup")
        wait_until(lambda: worker._core._has_stopped or caplog.text.count("joins '/group' again") > 1)
        cell.run_command("acl", "set", "/group", "worker", "read,write,lock")
        wait_until(lambda: worker._core._has_stopped or client.get_group("/group").workers)

"""The choice of a cell and of its members, and the credentials of new connections."""

import json
import os
import tempfile
import urllib.request
from pathlib import Path
from unittest.mock import AsyncMock
from urllib.error import HTTPError

import pytest
from local_cell import LocalCell, Replica, wait_until, with_stable_primary

import lockcell


def start_member(cell: LocalCell, member: Replica, command: list[str], peers: list[Replica]) -> None:
    directory = cell.resources.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    Path(directory).chmod(0o777)
    member.command = [
        *command,
        f"--name={member.name}",
        f"--data-dir={directory}/data",
        f"--runtime-dir={directory}",
        "--peers=" + ",".join(f"{peer.name}={peer.peer_address}" for peer in [*peers, member]),
        f"--listen-client={member.client_address}",
        f"--listen-http={member.http_address}",
    ]
    member.start()
    cell.resources.callback(member.kill)


def start_other_cell(cell: LocalCell, command: list[str]) -> str:
    """Return the HTTP address of a new cell of one replica."""
    other = Replica("other", cell.resources)
    start_member(cell, other, [*command, "serve", "--insecure"], [])
    cell._run("init", "--insecure", f"--endpoints={other.client_address}").check_returncode()
    return other.http_address


def test_endpoints_of_two_cells_are_refused(cell: LocalCell, client: lockcell.Client, binary: str) -> None:
    address = start_other_cell(cell, [binary])
    for _ in range(10):
        mixed = lockcell.Client([*cell.http_addresses, address])
        with mixed, pytest.raises(lockcell.RejectedError, match="different cells"):
            mixed.put("/a", "")

    assert not client.list_directory("/").entries
    headers = {"Lockcell-Cell-Id": str(client._core._transport.cell_id)}
    request = urllib.request.Request(f"http://{address}/v1/files/a", b"", headers, method="PUT")
    with pytest.raises(HTTPError, match="503") as refusal:
        urllib.request.urlopen(request)
    refusal.value.close()
    assert not cell.create_client(address=address).list_directory("/").entries
    request.full_url = f"http://{cell.wait_for_primary().http_address}/v1/files/a"
    urllib.request.urlopen(request).close()
    assert client.get("/a").content == b""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a process as another user")
def test_cell_of_another_user_requires_insecure(cell: LocalCell, binary: str) -> None:
    # The capability lets that user reach the binary.
    capability = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    address = start_other_cell(cell, ["setpriv", "--reuid=54321", *capability, binary])
    with pytest.raises(lockcell.PermissionDeniedError, match="another user"):
        cell.create_client(address=address).put("/a", "")
    with lockcell.Client(address, insecure=True) as client:
        assert not client.list_directory("/").entries


def test_client_follows_a_gateway_only_member(
    cell: LocalCell, client: lockcell.Client, binary: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("lockcell._transport._DISCOVERY_INTERVAL_SECONDS", 0.2)
    gateway, watch = Replica("g1", cell.resources), client.watch("/a")
    start_member(cell, gateway, [binary, "serve"], cell.replicas)

    def write_and_list_addresses() -> list[str]:
        assert client.put("/a", "") == next(watch).revision
        return [endpoint.address for endpoint in client._core._transport._endpoints]

    with watch:
        cell.run_command("member", "add", "g1", gateway.peer_address, "--gateway-only")
        wait_until(lambda: write_and_list_addresses()[0] == gateway.http_address)
        cell.run_command("member", "remove", "g1")
        wait_until(lambda: gateway.http_address not in write_and_list_addresses())


@with_stable_primary
@pytest.mark.parametrize("use", ["session", "watch"])
def test_discovery_needs_no_second_request(
    cell: LocalCell, monkeypatch: pytest.MonkeyPatch, use: str
) -> None:
    def count_advertised_members() -> int:
        with urllib.request.urlopen(f"http://{cell.http_addresses[0]}/v1/discovery") as response:
            identity = json.load(response)
        return sum(bool(member.get("http_address")) for member in identity["members"] if identity["ready"])

    monkeypatch.setattr("lockcell._lease.Lease._run_renewals", AsyncMock())
    wait_until(lambda: count_advertised_members() == len(cell.replicas))
    with (
        lockcell.Client(cell.http_addresses[:1]) as client,
        client.watch("/a") if use == "watch" else client.create_session(lease=60),
    ):
        wait_until(lambda: len(client._core._transport._endpoints) > 1)


@pytest.mark.parametrize("uses_tls", [True])
def test_new_connections_use_the_current_tls_files(cell: LocalCell, tmp_path: Path) -> None:
    files = [tmp_path / "certs" / name for name in ("ca.crt", "operator.crt", "operator.key")]
    with lockcell.Client(cell.http_addresses, credentials=lockcell.Credentials(*files)) as client:
        files[2].write_text("truncated")
        client.put("/a", "content")
        for replica in cell.replicas:
            replica.kill()
        (tmp_path / "certs").rename(tmp_path / "previous")
        cell._run("cert", "create-ca").check_returncode()
        cell._issue_certificate("operator", "--role=operator")
        for replica in cell.replicas:
            cell._issue_certificate(replica.name, "--role=replica", "--hosts=127.0.0.1")
            replica.start()
        assert client.get("/a").content == b"content"

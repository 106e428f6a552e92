"""The choice of a member by zone, distance and load."""

import json
import threading
from collections import Counter
from collections.abc import Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import pytest
from local_cell import LocalCell, wait_until

import lockcell
from lockcell._discovery import Discovery
from lockcell._distance import IN_ZONE, NEAR, estimate_distance
from lockcell._endpoint import ConnectionOptions, Endpoint
from lockcell._models import Json
from lockcell._threaded.runtime import ThreadRuntime, run_blocking


class FakeMember(ThreadingHTTPServer):
    """Answers discovery with `members`, and every other request with its own name."""

    def __init__(self, name: str, zone: str, members: list[Json]) -> None:
        super().__init__(("127.0.0.1", 0), FakeHandler)
        self.name, self.zone, self.members = name, zone, members
        self.address = f"127.0.0.1:{self.server_port}"
        self.is_shedding = self.is_full = self.is_promoted = False
        self.excludes_promotion = True
        self.standby_addresses: list[str] = []
        self.request_count = 0
        members.append(
            {"name": name, "zone": zone, "http_address": self.address, "gateway_only": "g" in name}
        )
        threading.Thread(target=self.serve_forever, args=(0.01,)).start()


class FakeHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1
    server: FakeMember

    def do_GET(self) -> None:
        member = self.server
        status, body = HTTPStatus.OK, member.name
        member.request_count += 1
        if member.address in member.standby_addresses and not member.is_promoted:
            body = json.dumps({"name": member.name, "standby": True})
        elif self.path == "/v1/discovery":
            identity = {"name": member.name, "cell_id": "1", "ready": True, "members": member.members}
            if member.is_promoted:
                identity |= {"cell_id": "2", "ancestor_ids": ["1"], "promoted": True}
            else:
                identity["standby_addresses"] = member.standby_addresses
                identity["excludes_promotion"] = member.excludes_promotion
            body = json.dumps(identity)
        elif member.is_full:
            status = HTTPStatus.TOO_MANY_REQUESTS
            body = json.dumps({"error": {"code": "overloaded", "message": "the voter is full"}})
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", '"1"')
        if member.is_shedding:
            self.send_header("Lockcell-Shedding", "true")
        self.end_headers()
        self.wfile.write(body.encode())


@pytest.fixture
def members(monkeypatch: pytest.MonkeyPatch) -> Iterator[dict[str, FakeMember]]:
    """Three voters and six gateway-only members, in the zones z0, z1 and z2."""
    monkeypatch.setattr("lockcell._transport._FIRST_DISCOVERY_DELAY_SECONDS", 0.01)
    monkeypatch.setattr("lockcell._transport._DISCOVERY_INTERVAL_SECONDS", 0.1)
    listed: list[Json] = []
    names = ["r0", "r1", "r2", *(f"g{index}" for index in range(6))]
    by_name = {name: FakeMember(name, f"z{int(name[1]) % 3}", listed) for name in names}
    yield by_name
    for member in by_name.values():
        member.shutdown()
        member.server_close()


def create_client(members: dict[str, FakeMember], zone: str | None) -> lockcell.Client:
    return lockcell.Client([members[name].address for name in ("r0", "r1", "r2")], zone=zone)


def select_pair(members: dict[str, FakeMember], zone: str) -> list[FakeMember]:
    discovery = Discovery([members["r0"].address], ConnectionOptions(ThreadRuntime()), zone)
    preferred, _ = run_blocking(discovery.select_members(discovery.configured, timeout=60))
    for endpoint in discovery._list_endpoints():
        endpoint.close()
    by_address = {member.address: member for member in members.values()}
    return [by_address[endpoint.address] for endpoint in preferred]


def test_failover_skips_the_standby_members(
    members: dict[str, FakeMember], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("lockcell._transport._PROMOTION_SEARCH_DELAY_SECONDS", 600)
    voters, standbys = [members["r0"], members["r1"]], [members[f"g{index}"] for index in range(6)]
    voters[0].members.clear()
    for member in members.values():
        member.standby_addresses = [standby.address for standby in standbys]
    with lockcell.Client([member.address for member in voters + standbys]) as client:
        client.get("/file")
        request_count = sum(standby.request_count for standby in standbys)
        for full, other in (voters, voters[::-1]) * 2:
            full.is_full, other.is_full = True, False
            assert client.get("/file").content == other.name.encode()
    assert sum(standby.request_count for standby in standbys) == request_count


def add_standby_members(members: dict[str, FakeMember]) -> list[str]:
    """Make g0 to g2 the standby members of r0 to r2, and return the addresses of all six."""
    addresses = [members[name].address for name in ("r0", "r1", "r2", "g0", "g1", "g2")]
    members["r0"].members.clear()
    for member in members.values():
        member.standby_addresses = addresses[3:]
    return addresses


def test_new_client_that_reaches_both_cells_uses_the_promoted_one(
    members: dict[str, FakeMember], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("lockcell._discovery._SURVEY_TIMEOUT_SECONDS", 60)
    addresses = add_standby_members(members)
    for name, member in members.items():
        member.is_promoted, member.excludes_promotion = name.startswith("g"), False
    for _ in range(20):
        with lockcell.Client(addresses) as client:
            assert client.get("/file").content.startswith(b"g")


def test_client_follows_a_promotion_although_a_replaced_voter_answers(
    members: dict[str, FakeMember], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("lockcell._transport._PROMOTION_SEARCH_DELAY_SECONDS", 0)
    with lockcell.Client(add_standby_members(members)) as client:
        assert client.get("/file").content.startswith(b"r")
        for name, member in members.items():
            member.is_promoted, member.is_full = name.startswith("g"), name.startswith("r")
        assert client.get("/file").content.startswith(b"g")


def test_distances_are_those_of_the_go_client() -> None:
    distances = [estimate_distance("", "", seconds, 0.001) for seconds in (0.001, 0.003, 0.02, 0.07)]
    assert distances == [NEAR, NEAR, NEAR + 1, NEAR + 3]
    assert estimate_distance("a", "a", 0, 0.001) == IN_ZONE


def test_clients_spread_over_their_zone_with_a_second_choice_in_another(
    members: dict[str, FakeMember],
) -> None:
    pairs = [select_pair(members, "z1") for _ in range(40)]
    assert set(Counter(first.name for first, _ in pairs)) == {"g1", "g4"}
    assert {second.zone for _, second in pairs} == {"z0", "z2"}


@pytest.mark.parametrize("zone", ["", "z2"])
def test_both_choices_are_in_the_nearest_region(
    members: dict[str, FakeMember], monkeypatch: pytest.MonkeyPatch, zone: str
) -> None:
    def get_round_trip(endpoint: Endpoint) -> float:
        is_measured = endpoint._dialer._connected_address is not None
        return is_measured * (0.001 if endpoint.zone == "z2" else 0.04)

    monkeypatch.setattr(Endpoint, "round_trip_seconds", property(get_round_trip))
    for _ in range(10):
        assert {member.name for member in select_pair(members, zone)} == {"g2", "g5"}


def test_client_of_voters_alone_moves_to_the_zone_in_its_environment(
    members: dict[str, FakeMember], monkeypatch: pytest.MonkeyPatch
) -> None:
    del members["r0"].members[3:]
    for index in range(3):
        monkeypatch.setenv("LOCKCELL_ZONE", f"z{index}")
        with create_client(members, None) as client:
            wait_until(lambda: client.get("/a").content == b"r%d" % index)  # noqa: B023


def test_client_leaves_a_shedding_member_and_returns(members: dict[str, FakeMember]) -> None:
    with create_client(members, "z0") as client:
        wait_until(lambda: client.get("/a").content in (b"g0", b"g3"))
        slow = members[client.get("/a").content.decode()]
        slow.is_shedding = True
        wait_until(lambda: client.get("/a").content.decode() != slow.name)
        slow.is_shedding = False
        wait_until(lambda: client.get("/a").content.decode() == slow.name)


def test_new_client_of_full_voters_finds_a_gateway(members: dict[str, FakeMember]) -> None:
    for name in ("r0", "r1", "r2"):
        members[name].is_full = True
    with create_client(members, "z0") as client:
        assert client.get("/a").content in (b"g0", b"g3")


def test_zone_with_a_control_character_is_refused() -> None:
    with pytest.raises(ValueError, match="zone"):
        lockcell.Client(zone="a\n")


def test_member_that_holds_a_renewal_gets_no_further_dial(
    cell: LocalCell, monkeypatch: pytest.MonkeyPatch
) -> None:
    client = cell.create_client(address=cell.http_addresses[0])
    session, endpoint = client.create_session(lease=60), client._core._transport.get_current_endpoint()
    wait_until(lambda: run_blocking(endpoint.fetch_identity(60)) and endpoint._is_member_address)
    connect = Mock(wraps=endpoint._dialer.connect)
    monkeypatch.setattr(endpoint._dialer, "connect", connect)
    session._core._lease._renewal_timeout = 0.1
    with cell.pause_all():
        for _ in range(3):
            run_blocking(session._core._lease._send_renewal())
    connect.assert_not_called()

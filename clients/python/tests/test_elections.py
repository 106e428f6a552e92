import contextlib
import queue
import subprocess

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until

import lockcell

PATH = "/leader"


def test_leadership_follows_the_queue(client: lockcell.Client) -> None:
    def resign(ownership: lockcell.Ownership) -> None:
        client.put("/resigned", "", fence=ownership)
        raise ValueError("no database")

    def list_claims() -> list[str]:
        lock = client.get_lock(PATH)
        return [claim.session_name for claim in lock.holders + lock.waiters]

    def join(name: str) -> lockcell.Worker:
        handler = resign if name == "resigning" else lockcell.Ownership.wait_until_stopped
        candidate = client.join_election(PATH, handler, name=name, value="address", lease=60)
        wait_until(lambda: name in list_claims())
        return candidate

    with pytest.raises(lockcell.InvalidArgumentError):
        client.join_election("/a/../b", resign)
    first, leaving, resigning, last = map(join, ["first", "leaving", "resigning", "last"])
    leaving.drain(TIMEOUT_SECONDS)
    assert list_claims() == ["first", "resigning", "last"]
    assert client.get_lock(PATH).holders[0].value == b"address"
    first.drain(TIMEOUT_SECONDS)
    wait_until(lambda: list_claims() == ["last", "resigning"])
    assert client.get("/resigned")
    resigning.drain(TIMEOUT_SECONDS)
    last.drain(TIMEOUT_SECONDS)
    assert list_claims() == []


def test_leader_stops_in_jeopardy_and_campaigns_after_an_expiry(
    cell: LocalCell, client: lockcell.Client
) -> None:
    periods: queue.Queue[lockcell.Ownership] = queue.Queue()

    def lead(ownership: lockcell.Ownership) -> None:
        periods.put(ownership)
        ownership.wait_until_stopped()

    with client.join_election(PATH, lead, lease=2):
        first = periods.get(timeout=TIMEOUT_SECONDS)
        with cell.pause_all():
            assert first.wait_until_stopped(TIMEOUT_SECONDS)
        second = periods.get(timeout=TIMEOUT_SECONDS)
        # On a busy machine the session may have expired already, with the same effect.
        with contextlib.suppress(subprocess.CalledProcessError):
            cell.run_command("session", "revoke", str(second._core._lease.session_id))
        wait_until(lambda: periods.get(timeout=TIMEOUT_SECONDS).sequencer > second.sequencer)
        assert not second.is_active

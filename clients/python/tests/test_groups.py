import asyncio
import collections
import contextlib
import queue
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until

import lockcell
from lockcell import _transport
from lockcell._clock import read_clock
from lockcell._membership import Membership
from lockcell._transport import Request, Response
from lockcell._watch import Watch, _Stream

GROUP = "/dispatch"
NO_DELAYS = lockcell.GroupSettings(start_delay=0, rebalance_delay=0)


def serve_shard(shard: lockcell.Shard) -> None:
    shard.wait_until_stopped()


def get_membership(worker: lockcell.Worker) -> Membership:
    assert isinstance(worker._core._participation, Membership)
    return worker._core._participation


def wait_for_owners(table: lockcell.ShardTable, expected_counts: dict[str, int]) -> None:
    while True:
        revision = table.revision
        owners = [table.get_owner(index) for index in range(table.shard_count)]
        if collections.Counter(owner.worker_name for owner in owners if owner) == expected_counts:
            return
        table.wait_for_change(revision, TIMEOUT_SECONDS)


def test_table_follows_every_change_of_a_group(cell: LocalCell, client: lockcell.Client) -> None:
    with pytest.raises(lockcell.NotFoundError):
        client.join_group(GROUP, serve_shard)
    with pytest.raises(lockcell.NotFoundError):
        client.open_shard_table(GROUP)
    client.create_group(GROUP, 6, **NO_DELAYS)
    client.configure_group(GROUP, release_timeout=90.5)
    table = cell.resources.enter_context(client.open_shard_table(GROUP))
    with client.join_group(GROUP, serve_shard, name="a", value="10.0.0.1:80", lease=60):
        with client.join_group(GROUP, serve_shard, name="b & c", weight=2, lease=60):
            wait_for_owners(table, {"a": 2, "b & c": 4})
            cell.get_current_replica(client).kill()
            client.resize_group(GROUP, 900)
            wait_for_owners(table, {"a": 300, "b & c": 600})
            client.resize_group(GROUP, 3)
            client.cordon_worker(GROUP, "b & c")
            client.pin_shard(GROUP, 0, "a")
            wait_for_owners(table, {"a": 3})
            group = client.get_group(GROUP)
            assert (group.cordoned_names, group.pins) == (["b & c"], {0: "a"})
            assert [(worker.value, worker.is_cordoned) for worker in group.workers] == [
                (b"10.0.0.1:80", False),
                (b"", True),
            ]
            client.uncordon_worker(GROUP, "b & c")
            wait_for_owners(table, {"a": 1, "b & c": 2})
            owner = next(client.list_shards(GROUP))
            assert (owner, owner.worker_name) == (table.get_owner(0), "a")
            client.unpin_shard(GROUP, 0)
        wait_for_owners(table, {"a": 3})
        with pytest.raises(lockcell.FailedPreconditionError):
            client.delete_group(GROUP)
    assert [(group.unowned_count, group.settings["release_timeout"]) for group in client.list_groups()] == [
        (3, 90.5)
    ]
    client.delete_group(GROUP)
    wait_until(lambda: table.shard_count == 0 and isinstance(table.error, lockcell.NotFoundError))
    with client.join_group(GROUP, serve_shard, name="d", shard_count=2, **NO_DELAYS):
        wait_for_owners(table, {"d": 2})


def test_closing_the_client_keeps_a_shard_until_its_handler_returns(
    cell: LocalCell, client: lockcell.Client
) -> None:
    shards: queue.Queue[lockcell.Shard] = queue.Queue()
    may_return = threading.Event()

    def serve_slowly(shard: lockcell.Shard) -> None:
        shards.put(shard)
        may_return.wait(TIMEOUT_SECONDS)
        closing_client.put("/state", "saved", fence=shard)

    closing_client = cell.create_client()
    closing_client.join_group(GROUP, serve_slowly, shard_count=1, lease=60, **NO_DELAYS)
    shard = shards.get(timeout=TIMEOUT_SECONDS)
    with ThreadPoolExecutor() as executor:
        closing = executor.submit(closing_client.close)
        assert shard.wait_until_stopped(TIMEOUT_SECONDS)
        assert client.check_sequencer(shard.path, shard.sequencer)
        may_return.set()
        closing.result()
    assert client.get("/state").content == b"saved"
    assert client.get_group(GROUP).workers == []


def test_handler_stops_without_a_lease_and_resumes(cell: LocalCell, client: lockcell.Client) -> None:
    shards: list[lockcell.Shard] = []

    def record_shard(shard: lockcell.Shard) -> None:
        shards.append(shard)
        shard.wait_until_stopped()

    with client.join_group(GROUP, record_shard, shard_count=1, lease=2, **NO_DELAYS):
        wait_until(lambda: shards)
        with cell.pause_all():
            assert shards[-1].wait_until_stopped(TIMEOUT_SECONDS)
        wait_until(lambda: shards[-1].is_active)
        sequencer = shards[-1].sequencer
        # On a busy machine the session may have expired already, with the same effect.
        with contextlib.suppress(subprocess.CalledProcessError):
            cell.run_command("session", "revoke", str(shards[-1]._core._lease.session_id))
        wait_until(lambda: shards[-1].sequencer > sequencer)


def test_failing_handler_is_reported_and_loses_its_shard(client: lockcell.Client) -> None:
    def raise_error(_: lockcell.Shard) -> None:
        raise ValueError("no database\n" + "é" * 500)

    with (
        client.join_group(GROUP, serve_shard, name="healthy", shard_count=2, lease=60, **NO_DELAYS),
        client.join_group(GROUP, raise_error, name="failing", lease=60),
        client.open_shard_table(GROUP) as table,
    ):
        wait_until(lambda: "ValueError: no database é" in client.get_group(GROUP).workers[1].last_failure)
        wait_for_owners(table, {"healthy": 2})


@pytest.mark.parametrize("raises_error", [False, True])
def test_shard_is_inactive_once_its_handler_has_returned(client: lockcell.Client, raises_error: bool) -> None:
    shards: list[lockcell.Shard] = []

    def fail_first_call(shard: lockcell.Shard) -> None:
        shards.append(shard)
        if len(shards) > 1:
            shard.wait_until_stopped()
        elif raises_error:
            raise OSError("no database")

    with client.join_group(GROUP, fail_first_call, shard_count=1, lease=60, **NO_DELAYS):
        wait_until(lambda: len(shards) == 2)
        assert [shard.is_active for shard in shards] == [False, True]
        # The session outlives the grant.
        client.disable_shard(GROUP, 0)
        wait_until(lambda: not client.check_sequencer(shards[0].path, shards[0].sequencer))
        assert [(shard.is_active, shard.valid_for) for shard in shards] == [(False, 0)] * 2


@pytest.mark.parametrize("step", ["handler", "prepare"])
def test_base_exception_is_reported_as_a_failure(client: lockcell.Client, step: str) -> None:
    def raise_error(_: object) -> None:
        raise asyncio.CancelledError

    client.create_group(GROUP, 1, **NO_DELAYS)
    with client.join_group(GROUP, raise_error, prepare=raise_error if step == "prepare" else None, lease=60):
        wait_until(lambda: "CancelledError" in client.get_group(GROUP).workers[0].last_failure)


def test_worker_joins_again_if_a_read_finds_its_session_expired(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    read_grants = Membership._read_grants

    async def read_after_expiry(membership: Membership) -> int:
        monkeypatch.undo()
        lease = membership._lease
        await client._core._transport.send(
            Request("DELETE", f"/v1/sessions/{lease.session_id}", headers=lease._headers)
        )
        return await read_grants(membership)

    monkeypatch.setattr(Membership, "_read_grants", read_after_expiry)
    with client.join_group(GROUP, serve_shard, shard_count=1, lease=60, **NO_DELAYS) as worker:
        wait_until(lambda: worker._core._has_stopped or list(client.list_shards(GROUP)))


def test_worker_opens_a_new_watch_after_an_outage(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    read_grants = Membership._read_grants
    watches: list[Watch | None] = []

    async def fail_first_read(membership: Membership) -> int:
        watches.append(membership._watch)
        if len(watches) == 1:
            raise lockcell.UnavailableError("no replica answered")
        return await read_grants(membership)

    monkeypatch.setattr(Membership, "_read_grants", fail_first_read)
    with client.join_group(GROUP, serve_shard, shard_count=1, lease=60, **NO_DELAYS):
        wait_until(lambda: len(watches) > 1)
    assert watches[1] is not watches[0]


def test_worker_opens_its_watch_before_it_joins(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    read_revision, worker_counts = Watch._read_revision, []

    async def count_workers(watch: Watch, stream: _Stream) -> None:
        worker_counts.append(len(client.get_group(GROUP).workers))
        await read_revision(watch, stream)

    client.create_group(GROUP, 1, **NO_DELAYS)
    monkeypatch.setattr(Watch, "_read_revision", count_workers)
    with client.join_group(GROUP, serve_shard, lease=60):
        assert worker_counts[:1] == [0]


def test_table_omits_nested_groups_and_indexes_beyond_the_count(client: lockcell.Client) -> None:
    may_return = threading.Event()
    with (
        client.join_group(
            GROUP, lambda _: may_return.wait(TIMEOUT_SECONDS), name="a", shard_count=2, lease=60, **NO_DELAYS
        ),
        client.open_shard_table(GROUP) as table,
        client.join_group(GROUP + "/shards/0", serve_shard, name="b", shard_count=2, lease=60, **NO_DELAYS),
    ):

        def read_owner_names() -> list[str | None]:
            revision = client.put("/marker", "")
            client.uncordon_worker(GROUP, "absent")
            wait_until(lambda: table.revision > revision)
            return [owner.worker_name if (owner := table.get_owner(index)) else None for index in range(2)]

        wait_until(lambda: not any(group.unowned_count for group in client.list_groups()))
        names_before_resize = read_owner_names()
        client.resize_group(GROUP, 1)
        names_after_resize = read_owner_names()
        may_return.set()
    assert (names_before_resize, names_after_resize) == (["a", "a"], ["a", None])


def test_worker_waits_for_its_group_after_a_restore(
    cell: LocalCell, client: lockcell.Client, caplog: pytest.LogCaptureFixture
) -> None:
    cell.run_command("backup", "save", "empty.backup")
    client.create_group(GROUP, 1, **NO_DELAYS)
    with client.join_group(GROUP, serve_shard, lease=3) as worker:
        cell.restore("empty.backup")
        wait_until(lambda: "does not exist" in caplog.text)
        cell.run_command("shards", "create", GROUP, "--count=1")
        wait_until(lambda: worker._core._has_stopped or client.get_group(GROUP).workers)


def test_shard_moves_only_after_its_preparation(client: lockcell.Client) -> None:
    preparations: queue.Queue[lockcell.Preparation] = queue.Queue()
    served_states: queue.Queue[str] = queue.Queue()
    is_loaded = threading.Event()

    def load_state(preparation: lockcell.Preparation) -> str:
        preparations.put(preparation)
        is_loaded.wait(TIMEOUT_SECONDS)
        return f"state {preparation.index}"

    def serve_state(shard: lockcell.Shard) -> None:
        served_states.put(shard.prepared)
        shard.wait_until_stopped()

    with client.join_group(GROUP, serve_shard, labels={"zone": "a"}, shard_count=1, lease=60, **NO_DELAYS):
        wait_until(lambda: list(client.list_shards(GROUP)))
        with client.join_group(GROUP, serve_state, prepare=load_state, lease=60):
            client.cordon_label(GROUP, "zone", "a")
            preparation = preparations.get(timeout=TIMEOUT_SECONDS)
            client.uncordon_label(GROUP, "zone", "a")
            assert preparation.wait_until_cancelled(TIMEOUT_SECONDS)

            client.cordon_label(GROUP, "zone", "a")
            preparation = preparations.get(timeout=TIMEOUT_SECONDS)
            group = client.get_group(GROUP)
            assert (group.preparing_count, group.move_count, group.cordoned_labels) == (1, 0, ["zone=a"])
            is_loaded.set()
            assert served_states.get(timeout=TIMEOUT_SECONDS) == "state 0"
            assert preparations.empty()
            client.set_shard_costs(GROUP, {0: 50})
            assert [worker.cost for worker in client.get_group(GROUP).workers] == [0, 50]

            client.disable_shard(GROUP, 0)
            assert preparation.wait_until_cancelled(TIMEOUT_SECONDS)
            client.enable_shard(GROUP, 0)
            assert served_states.get(timeout=TIMEOUT_SECONDS) == "state 0"


def test_preparation_that_fails_or_times_out_is_reported(client: lockcell.Client) -> None:
    def raise_error(_: lockcell.Preparation) -> None:
        raise ValueError("no database")

    client.create_group(GROUP, 2, start_delay=0, rebalance_delay=0, prepare_timeout=0.1)
    with client.join_group(GROUP, serve_shard, prepare=lockcell.Preparation.wait_until_cancelled, lease=60):
        wait_until(lambda: [shard.state for shard in client.list_unserved_shards(GROUP)] == ["failing"] * 2)
    client.delete_group(GROUP)

    with client.join_group(GROUP, serve_shard, shard_count=2, lease=60, **NO_DELAYS):
        wait_until(lambda: client.get_group(GROUP).unserved_count == 0)
        with client.join_group(GROUP, serve_shard, prepare=raise_error, lease=60):
            wait_until(lambda: "no database" in client.get_group(GROUP).workers[1].last_failure)
            assert client.get_group(GROUP).move_count == 0


def test_route_repeats_a_refused_request_without_a_change_of_the_owner(client: lockcell.Client) -> None:
    refusals = [lockcell.ShardNotServedError()] * 3

    def send_request(owner: lockcell.ShardOwner) -> bytes:
        if refusals:
            raise refusals.pop()
        return owner.value

    client.create_group(GROUP, 1, **NO_DELAYS)
    with client.open_shard_table(GROUP) as table:
        with pytest.raises(TimeoutError):
            table.route(0, send_request, timeout=0.05)
        with pytest.raises(IndexError):
            table.route(1, send_request)
        with client.join_group(GROUP, serve_shard, value="a", lease=60):
            assert table.route(0, send_request, TIMEOUT_SECONDS) == b"a"


def test_worker_closes_its_previous_session_after_an_outage(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    send = client._core._transport.send

    async def fail_first_close(request: Request, *arguments: Any) -> Response:
        if request.method == "DELETE":
            monkeypatch.undo()
            raise lockcell.UnavailableError("no replica answered")
        return await send(request, *arguments)

    shards: queue.Queue[lockcell.Shard] = queue.Queue()

    def record_shard(shard: lockcell.Shard) -> None:
        shards.put(shard)
        shard.wait_until_stopped()

    with client.join_group(GROUP, record_shard, shard_count=1, lease=60, **NO_DELAYS):
        lease = shards.get(timeout=TIMEOUT_SECONDS)._core._lease
        monkeypatch.setattr(client._core._transport, "send", fail_first_close)
        lease.end(lockcell.SessionState.EXPIRED)
        shards.get(timeout=TIMEOUT_SECONDS)
        assert [worker.is_failing for worker in client.get_group(GROUP).workers] == [False]


def test_prepare_timeout_includes_the_time_before_the_grant(client: lockcell.Client) -> None:
    client.create_group(GROUP, 1, start_delay=0, rebalance_delay=0, prepare_timeout=600)
    hang = lockcell.Preparation.wait_until_cancelled
    with client.join_group(GROUP, serve_shard, name="owner", lease=60) as owner:
        wait_until(lambda: list(client.list_shards(GROUP)))
        with client.join_group(GROUP, serve_shard, prepare=hang, lease=60) as successor:
            client.cordon_worker(GROUP, "owner")
            wait_until(lambda: get_membership(successor)._preparations)
            get_membership(successor)._preparations[0].started_at = read_clock() - 600
            get_membership(owner).stop()
            wait_until(lambda: [shard.state for shard in client.list_unserved_shards(GROUP)] == ["failing"])


def test_shard_granted_at_the_thread_limit_is_reported_until_it_starts(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    start_thread, report_failure = threading.Thread.start, Membership._report_failure
    is_at_limit, messages, served = True, [], threading.Event()

    def start_thread_below_limit(thread: threading.Thread) -> None:
        if is_at_limit and thread.name == "lockcell-shard":
            raise RuntimeError("can't start new thread")
        start_thread(thread)

    async def record_failure(membership: Membership, task: Any, message: str) -> None:
        await report_failure(membership, task, message)
        messages.append(message)

    def record_shard(shard: lockcell.Shard) -> None:
        served.set()
        serve_shard(shard)

    monkeypatch.setattr(threading.Thread, "start", start_thread_below_limit)
    monkeypatch.setattr(Membership, "_report_failure", record_failure)
    monkeypatch.setattr("lockcell._shard._REPORT_INTERVAL_SECONDS", 0.0)
    with client.join_group(GROUP, record_shard, shard_count=1, **NO_DELAYS):
        wait_until(lambda: len(messages) >= 2)
        is_at_limit = False
        wait_until(served.is_set)


@pytest.mark.parametrize("thread_name", ["lockcell-state", "lockcell-worker"])
def test_join_that_fails_at_the_thread_limit_leaves_no_session(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch, thread_name: str
) -> None:
    start_thread, renewal_threads = threading.Thread.start, []

    def start_thread_below_limit(thread: threading.Thread) -> None:
        if thread.name == thread_name:
            raise RuntimeError("can't start new thread")
        if thread.name == "lockcell-renewal":
            renewal_threads.append(thread)
        start_thread(thread)

    monkeypatch.setattr(threading.Thread, "start", start_thread_below_limit)
    with pytest.raises(RuntimeError):
        client.join_group(GROUP, serve_shard, shard_count=1, **NO_DELAYS)
    [renewal_thread] = renewal_threads
    wait_until(lambda: not renewal_thread.is_alive())
    assert not any(client.get_group(group.path).workers for group in client.list_groups())


@pytest.mark.parametrize("cause", ["jeopardy", "refused_release"])
def test_slow_handler_of_a_stopped_worker_keeps_only_its_own_shard(
    cell: LocalCell, client: lockcell.Client, monkeypatch: pytest.MonkeyPatch, cause: str
) -> None:
    """Shard 0 has the slow handler, 1 a fast one, 2 no thread, and the event of shard 3 is not received."""
    start_task, apply_grant, send = Membership._start_task, Membership._apply_grant, Membership._send
    shards: dict[int, lockcell.Shard] = {}
    may_return, is_refused = threading.Event(), threading.Event()

    def serve_slowly(shard: lockcell.Shard) -> None:
        shards[shard.index] = shard
        shard.wait_until_stopped()
        if shard.index == 0:
            may_return.wait()

    async def skip_start(membership: Membership, task: Any) -> None:
        if membership._config.name != "a" or task.index != 2:
            await start_task(membership, task)

    async def drop_grant(membership: Membership, index: int, *arguments: Any) -> None:
        if membership._config.name != "a" or index != 3 or membership._is_stopped:
            await apply_grant(membership, index, *arguments)

    async def refuse_first_release(membership: Membership, method: str, target: str, *arguments: Any) -> None:
        if "shard-releases" in target and not is_refused.is_set():
            is_refused.set()
            raise lockcell.PermissionDeniedError("no write permission")
        await send(membership, method, target, *arguments)

    monkeypatch.setattr(Membership, "_start_task", skip_start)
    monkeypatch.setattr(Membership, "_apply_grant", drop_grant)
    client.create_group(GROUP, 4, start_delay=0, rebalance_delay=600, release_timeout=1)
    table = cell.resources.enter_context(client.open_shard_table(GROUP))
    worker = client.join_group(GROUP, serve_slowly, name="a", lease=60)
    cell.resources.callback(may_return.set)
    wait_for_owners(table, {"a": 4})
    membership = get_membership(worker)
    wait_until(lambda: len(shards) == 2 and 2 in [task.index for task in membership._tasks.copy().values()])
    if cause == "jeopardy":
        with monkeypatch.context() as patch:
            patch.setattr(membership._lease, "get_state", lambda: lockcell.SessionState.JEOPARDY)
            with membership._changed:  # No request precedes the stop.
                worker.start_drain()
    else:
        monkeypatch.setattr(Membership, "_send", refuse_first_release)
        client.disable_shard(GROUP, 1)
        wait_until(is_refused.is_set)
        client.enable_shard(GROUP, 1)
    with client.join_group(GROUP, serve_shard, name="b", lease=60):
        wait_for_owners(table, {"a": 1, "b": 3})
        wait_until(lambda: client.get_group(GROUP).stuck_count == 1)
        assert client.check_sequencer(shards[0].path, shards[0].sequencer)
        assert shards.keys() == {0, 1}
        may_return.set()
        worker.drain(TIMEOUT_SECONDS)
        wait_for_owners(table, {"b": 4})


@pytest.mark.parametrize("thread_name", ["lockcell-renewal", "lockcell-state", "lockcell-shard-releases"])
def test_worker_repeats_a_join_that_fails_at_the_thread_limit(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch, thread_name: str
) -> None:
    start_thread = threading.Thread.start
    shards: list[lockcell.Shard] = []

    def fail_first_start(thread: threading.Thread) -> None:
        if thread.name == thread_name:
            monkeypatch.undo()
            raise RuntimeError("can't start new thread")
        start_thread(thread)

    def record_shard(shard: lockcell.Shard) -> None:
        shards.append(shard)
        shard.wait_until_stopped()

    with client.join_group(GROUP, record_shard, shard_count=1, lease=60, **NO_DELAYS) as worker:
        wait_until(lambda: shards)
        monkeypatch.setattr(threading.Thread, "start", fail_first_start)
        shards[0]._core._lease.end(lockcell.SessionState.EXPIRED)
        wait_until(lambda: worker._core._has_stopped or len(shards) == 2)
        assert len(client.get_group(GROUP).workers) == 1


def refuse_requests(client: lockcell.Client, monkeypatch: pytest.MonkeyPatch, route: str) -> threading.Event:
    """Answer `route` as a cell with exhausted disks does. The event is set at the first refusal."""
    send_copy, has_refused = _transport._send_copy, threading.Event()

    async def refuse_copy(discovery: Any, request: Request, *arguments: Any) -> Response:
        if request.target.startswith(f"/v1/{route}/"):
            has_refused.set()
            raise lockcell.UnavailableError("too many replicas lack disk space")
        return await send_copy(discovery, request, *arguments)

    monkeypatch.setattr(_transport, "_send_copy", refuse_copy)
    monkeypatch.setattr(client._core._transport, "timeout", 10 * TIMEOUT_SECONDS)
    return has_refused


def test_refused_preparation_report_blocks_no_drain(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    with client.join_group(GROUP, serve_shard, name="owner", shard_count=1, lease=60, **NO_DELAYS):
        wait_until(lambda: list(client.list_shards(GROUP)))
        has_refused = refuse_requests(client, monkeypatch, "shard-preparations")
        with client.join_group(GROUP, serve_shard, lease=60) as successor:
            client.cordon_worker(GROUP, "owner")
            assert has_refused.wait(TIMEOUT_SECONDS)
            try:
                successor.start_drain()
                wait_until(lambda: len(client.get_group(GROUP).workers) == 1)
            finally:
                monkeypatch.undo()


def test_refused_preparation_report_is_repeated(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    send, failures = client._core._transport.send, [lockcell.UnavailableError("timeout")]

    async def fail_first_report(request: Request, *arguments: Any) -> Response:
        if request.target.startswith("/v1/shard-preparations/") and failures:
            raise failures.pop()
        return await send(request, *arguments)

    client.create_group(GROUP, 1, start_delay=0, rebalance_delay=0, prepare_timeout=600)
    with client.join_group(GROUP, serve_shard, name="owner", lease=60):
        wait_until(lambda: list(client.list_shards(GROUP)))
        monkeypatch.setattr(client._core._transport, "send", fail_first_report)
        with client.join_group(GROUP, serve_shard, name="successor", lease=60):
            client.cordon_worker(GROUP, "owner")
            wait_until(lambda: [shard.worker_name for shard in client.list_shards(GROUP)] == ["successor"])
    assert not failures


def test_refused_failure_report_blocks_no_retry_and_is_repeated(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    shards: list[lockcell.Shard] = []

    def raise_error(shard: lockcell.Shard) -> None:
        shards.append(shard)
        raise ValueError("no database")

    monkeypatch.setattr("lockcell._shard._REPORT_INTERVAL_SECONDS", 10 * TIMEOUT_SECONDS)
    with monkeypatch.context() as patch:
        refuse_requests(client, patch, "shard-failures")
        with client.join_group(GROUP, raise_error, shard_count=1, lease=60, **NO_DELAYS):
            try:
                wait_until(lambda: len(shards) >= 2)
            finally:
                patch.undo()
            wait_until(lambda: "no database" in client.get_group(GROUP).workers[0].last_failure)

"""What lockcell.aio adds to the logic that both APIs share: cancellation, and the event loop."""

import asyncio
import contextlib
import functools
import gc
import inspect
import os
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, with_stable_primary

import lockcell
from lockcell import aio

GROUP = "/dispatch"
NO_DELAYS = lockcell.GroupSettings(start_delay=0, rebalance_delay=0)


def with_client(test: Callable[[LocalCell, aio.Client], Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Run `test` on a new event loop, on which the close of the client must leave no task and no error."""

    async def run_test(cell: LocalCell) -> None:
        errors: list[object] = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        client = aio.Client(cell.http_addresses, timeout=TIMEOUT_SECONDS, discovery=False)
        async with client, asyncio.timeout(2 * TIMEOUT_SECONDS):
            await test(cell, client)
        await wait_until(lambda: len(asyncio.all_tasks()) == 1)
        assert errors == []

    def run_loop(cell: LocalCell) -> None:
        asyncio.run(run_test(cell))

    return run_loop


async def wait_until(predicate: Callable[[], object]) -> None:
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not (await result if inspect.isawaitable(result := predicate()) else result):
            await asyncio.sleep(0.02)


async def cancel_after_steps(call: Awaitable[object], step_count: int) -> asyncio.CancelledError | None:
    """Cancel `call` at its wait with the index `step_count`. Return None if it has fewer waits."""

    class CountingAwaitable:
        def __await__(self) -> Any:
            iterator = call.__await__()
            for index, future in enumerate(iterator):
                try:
                    yield future
                    if index == step_count:
                        raise asyncio.CancelledError  # The wait has ended too, which is the harder case.
                except asyncio.CancelledError as error:
                    yield iterator.throw(error)
                    yield from iterator

    try:
        await CountingAwaitable()
    except asyncio.CancelledError as error:
        return error
    return None


@pytest.mark.parametrize("name", aio.__all__[:-1])
def test_both_apis_have_the_same_members_and_parameters(name: str) -> None:
    def describe_members(owner: type) -> dict[str, object]:
        return {
            name: [
                (each.name, each.kind, each.default) for each in inspect.signature(member).parameters.values()
            ]
            if callable(member)
            else None
            for name, member in inspect.getmembers(owner)
            if not name.startswith("_") or (name == "__init__" and owner.__name__ == "Client")
        }

    assert describe_members(getattr(lockcell, name)) == describe_members(getattr(aio, name))


@with_stable_primary
@with_client
async def test_cancelled_write_reports_its_outcome(cell: LocalCell, client: aio.Client) -> None:
    error_types = set()
    for step_count in range(100):
        path = f"/files/{step_count}"
        async with aio.Client(cell.http_addresses[:1], discovery=False) as writer:
            cancellation = await cancel_after_steps(writer.put(path, "once", if_absent=True), step_count)
            if cancellation is None:
                break
            error = aio.get_write_error(cancellation)
        error_types.add(type(error))
        # After a wrong report, the write would be executed twice and fail its condition.
        request_id = error.request_id if isinstance(error, lockcell.OutcomeUnknownError) else None
        revision = await client.put(path, "once", if_absent=True, request_id=request_id)
        assert (await client.get(path)).revision == revision
    assert error_types == {lockcell.UnavailableError, lockcell.OutcomeUnknownError}


@with_stable_primary
@with_client
async def test_timeout_of_a_write_has_its_request_id(cell: LocalCell, client: aio.Client) -> None:
    await asyncio.gather(client.put("/a", ""), client.put("/b", ""))
    with cell.pause_all():
        with pytest.raises(TimeoutError) as numbered:
            async with asyncio.timeout(0.1):
                await client.put("/numbered", "", if_absent=True)
        with pytest.raises(TimeoutError) as keyed:
            await asyncio.wait_for(client.put("/keyed", "", if_absent=True, request_id="key"), 0.1)
    for path, timeout in {"/numbered": numbered.value, "/keyed": keyed.value}.items():
        await client.put("/a", "")  # A later write drops no result.
        error = aio.get_write_error(timeout)
        assert isinstance(error, lockcell.OutcomeUnknownError)
        revision = await client.put(path, "", if_absent=True, request_id=error.request_id)
        assert (await client.get(path)).revision == revision
    assert isinstance(aio.get_write_error(TimeoutError()), lockcell.OutcomeUnknownError)


@with_client
async def test_cancelled_writes_need_no_further_session_and_keep_no_results(
    cell: LocalCell, client: aio.Client
) -> None:
    await client.put("/a", "")
    lease = client._writer._lease
    assert lease
    for _index in range(10):
        await cancel_after_steps(client.put("/a", ""), 0)
    await asyncio.gather(*(client.put("/a", "") for _index in range(1100)))
    assert client._writer._lease is lease
    with lease.numbers.allocate_id() as request_id:
        assert lease.numbers.get_lowest_outstanding() == request_id.number


@with_stable_primary
@with_client
async def test_claimed_results_share_one_session_and_outlast_later_writes(
    cell: LocalCell, client: aio.Client
) -> None:
    request_ids, leases = {}, set()
    for path in ("/b", "/c", "/d"):
        await client.put("/a", "")
        leases.add(client._writer._lease)
        cancellation = await cancel_after_steps(client.put(path, "", if_absent=True), 0)
        assert cancellation
        request_ids[path] = getattr(aio.get_write_error(cancellation), "request_id", None)
    assert len(leases) == 1
    await asyncio.gather(*(client.put("/a", "") for _ in range(1100)))
    assert client._writer._lease not in leases
    for path, request_id in request_ids.items():
        await client.put(path, "", if_absent=True, request_id=request_id)


@with_client
async def test_acquire_or_release_that_is_cancelled_at_any_wait_leaks_no_lock(
    cell: LocalCell, client: aio.Client
) -> None:
    session, observer = await client.create_session(lease=60), cell.create_client()
    held = observer.create_session(lease=60).acquire("/held")

    async def wait_for_held_lock() -> None:
        with contextlib.suppress(lockcell.LockHeldError):
            await session.acquire("/held", timeout=0.2)

    calls: list[Callable[[], Awaitable[None]]] = [
        wait_for_held_lock,
        lambda: session.run_with_lock("/free", lambda _: asyncio.sleep(0)),
    ]
    for call in calls:
        step_count = 0
        while await cancel_after_steps(call(), step_count):
            step_count += 1
            await wait_until(lambda: not session._claims._claims_by_path)
            assert observer.get_lock("/free") == lockcell.LockState([], [])
            assert not observer.get_lock("/held").waiters
        assert step_count >= 3
    assert held.is_valid
    assert session.state is lockcell.SessionState.SAFE


@with_client
async def test_cancelled_close_still_releases_the_locks(cell: LocalCell, client: aio.Client) -> None:
    session = await client.create_session(lease=60)
    await session.acquire("/lock")
    closing = asyncio.create_task(client.close())
    await asyncio.sleep(0)
    closing.cancel()
    await wait_until(lambda: client._transport.is_closed)
    assert not cell.create_client().get_lock("/lock").holders


@with_client
async def test_watch_with_short_timeouts_loses_no_event_and_leaves_a_silent_replica(
    cell: LocalCell, client: aio.Client
) -> None:
    async def read_revisions(count: int) -> list[int]:
        revisions: list[int] = []
        while len(revisions) < count:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(0.001 if count > 1 else 1):
                    revisions.append((await anext(watch)).revision)
        return revisions

    async with client.watch("/a") as watch:
        reader = asyncio.create_task(read_revisions(50))
        assert [await client.put("/a", "") for _ in range(50)] == await reader
        assert watch._stream
        cell.replicas[cell.http_addresses.index(watch._stream.loan.endpoint.address)].pause()
        revision = await asyncio.to_thread(cell.create_client().put, "/a", "")
        assert await read_revisions(1) == [revision]


@with_client
async def test_shard_moves_only_after_its_cancelled_handler_has_ended(
    cell: LocalCell, client: aio.Client
) -> None:
    shards: asyncio.Queue[aio.Shard] = asyncio.Queue()
    is_cleaning_up, may_end = asyncio.Event(), asyncio.Event()

    async def load_state(preparation: aio.Preparation) -> str:
        return f"state {preparation.index}"

    async def serve_shard(shard: aio.Shard) -> None:
        shards.put_nowait(shard)
        try:
            await shard.wait_until_stopped()
        finally:
            is_cleaning_up.set()
            await may_end.wait()
            await client.put("/state", shard.prepared, fence=shard)

    worker = await client.join_group(
        GROUP, serve_shard, prepare=load_state, shard_count=1, lease=60, **NO_DELAYS
    )
    shard = await shards.get()
    await asyncio.to_thread(worker.start_drain)
    await is_cleaning_up.wait()
    with pytest.raises(TimeoutError):
        await worker.wait(0.3)
    assert not shard.is_active
    assert await client.check_sequencer(shard.path, shard.sequencer)
    may_end.set()
    await worker.wait()
    assert (await client.get("/state")).content == b"state 0"
    assert (await client.get_group(GROUP)).failure_count == 0


@with_client
async def test_jeopardy_cancels_a_handler_and_restarts_it(cell: LocalCell, client: aio.Client) -> None:
    running: list[aio.Shard] = []

    async def serve_shard(shard: aio.Shard) -> None:
        running.append(shard)
        try:
            await asyncio.Event().wait()
        finally:
            running.remove(shard)

    async with client.join_group(GROUP, serve_shard, shard_count=1, lease=2, **NO_DELAYS):
        await wait_until(lambda: running)
        with cell.pause_all():
            await wait_until(lambda: not running)
        await wait_until(lambda: running)
    assert not running


@with_client
async def test_leader_is_cancelled_before_its_successor_starts(cell: LocalCell, client: aio.Client) -> None:
    steps: list[str] = []

    async def lead(name: str, _: aio.Ownership) -> None:
        steps.append(f"start {name}")
        try:
            await asyncio.Event().wait()
        finally:
            await asyncio.sleep(0.1)
            steps.append(f"end {name}")

    first, second = [await client.join_election("/leader", functools.partial(lead, name)) for name in "ab"]
    await wait_until(lambda: steps)
    await first.drain()
    await wait_until(lambda: len(steps) == 3)
    await second.drain()
    assert steps == ["start a", "end a", "start b", "end b"]


@with_client
async def test_handler_that_cancels_itself_is_reported(cell: LocalCell, client: aio.Client) -> None:
    async def raise_cancellation(_: aio.Shard) -> None:
        raise asyncio.CancelledError

    async def is_reported() -> bool:
        return "CancelledError" in (await client.get_group(GROUP)).workers[0].last_failure

    async with client.join_group(GROUP, raise_cancellation, shard_count=1, lease=60, **NO_DELAYS):
        await wait_until(is_reported)


@with_client
async def test_many_concurrent_calls_share_few_connections(cell: LocalCell, client: aio.Client) -> None:
    descriptor_counts = [len(os.listdir("/proc/self/fd"))]

    async def write_and_read(index: int) -> bytes:
        await client.put(f"/files/{index}", str(index))
        descriptor_counts.append(len(os.listdir("/proc/self/fd")))
        return (await client.get(f"/files/{index}")).content

    assert await asyncio.gather(*map(write_and_read, range(1000))) == [b"%d" % index for index in range(1000)]
    assert max(descriptor_counts) - descriptor_counts[0] < 200


@pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
def test_end_of_the_event_loop_stops_an_unclosed_worker(cell: LocalCell, client: lockcell.Client) -> None:
    async def start_worker() -> None:
        is_serving = asyncio.Event()

        async def serve_shard(_: aio.Shard) -> None:
            is_serving.set()
            await asyncio.Event().wait()

        await unclosed.join_group(GROUP, serve_shard, shard_count=1, lease=60, **NO_DELAYS)
        await is_serving.wait()

    unclosed = aio.Client(cell.http_addresses, discovery=False)
    asyncio.run(start_worker())
    assert client.get_group(GROUP).workers == []
    with pytest.raises(RuntimeError, match="another event loop"):
        asyncio.run(unclosed.get("/a"))
    unclosed._transport.close()
    gc.collect()  # A later test must not get its warnings.


def test_handler_of_the_other_api_is_refused() -> None:
    def block(_: object) -> Any: ...

    with pytest.raises(TypeError, match="async def"):
        asyncio.run(aio.Client("127.0.0.1:1").join_group(GROUP, block))
    with pytest.raises(TypeError, match=r"lockcell\.aio"):
        lockcell.Client("127.0.0.1:1").join_group(GROUP, functools.partial(asyncio.sleep, 0))

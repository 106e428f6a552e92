import contextlib
import os
import queue
import signal
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest
from local_cell import REPOSITORY, TIMEOUT_SECONDS, LocalCell, wait_until, with_stable_primary

import lockcell
from lockcell import SessionState
from lockcell._connection import Connection
from lockcell._threaded.runtime import run_blocking


def test_lock_excludes_and_fences(client: lockcell.Client) -> None:
    first, second = client.create_session("first"), client.create_session("second")
    with first.acquire("/lock", value="address") as stale:
        [holder] = client.get_lock("/lock").holders
        assert (holder.session_name, holder.sequencer, holder.value) == ("first", stale.sequencer, b"address")
        assert second.try_acquire("/lock") is None
        with pytest.raises(lockcell.LockHeldError):
            second.acquire("/lock", timeout=0.05)
        with pytest.raises(lockcell.AlreadyHeldError):
            first.acquire("/lock")
    assert not stale.is_valid
    assert client.get_lock("/lock") == lockcell.LockState([], [])

    current = second.acquire("/lock", shared=True)
    assert first.try_acquire("/lock", shared=True)
    assert not client.check_sequencer("/lock", stale.sequencer)
    with pytest.raises(lockcell.StaleSequencerError):
        client.put("/a", "", fence=stale)
    client.commit(lockcell.Transaction().require_lock(current).put("/a", "", ephemeral=second))
    second.close()
    assert not current.is_valid
    assert client.list_directory("/").entries == []


def test_interrupted_acquire_leaves_no_claim(client: lockcell.Client) -> None:
    held, session = client.create_session().acquire("/lock"), client.create_session()
    main_thread_id = threading.get_ident()

    def interrupt() -> None:
        wait_until(lambda: client.get_lock("/lock").waiters)
        signal.pthread_kill(main_thread_id, signal.SIGUSR1)

    def grant_and_raise(*_: object) -> None:
        held.release()
        raise KeyboardInterrupt

    signal.signal(signal.SIGUSR1, grant_and_raise)
    with ThreadPoolExecutor() as executor:
        executor.submit(interrupt)
        with pytest.raises(KeyboardInterrupt):
            session.acquire("/lock")
    wait_until(lambda: client.get_lock("/lock") == lockcell.LockState([], []))
    assert session.try_acquire("/lock")


def test_unknown_outcomes_leave_no_claim(cell: LocalCell, client: lockcell.Client) -> None:
    owner = cell.resources.enter_context(lockcell.Client(cell.http_addresses, timeout=3, discovery=False))
    session = owner.create_session(lease=60)
    held = session.acquire("/locks/held")
    # A client sends no request on a connection whose replica has not identified itself.
    for endpoint in owner._core._transport._endpoints:
        # One is for the release, and one for the cancellation of the acquire.
        with (
            run_blocking(endpoint.borrow_connection(3, wait=0)),
            run_blocking(endpoint.borrow_connection(3, wait=0)),
        ):
            pass
    with cell.pause_all():
        with pytest.raises(lockcell.OutcomeUnknownError):
            session.try_acquire("/locks/requested")
        with pytest.raises(lockcell.OutcomeUnknownError):
            held.release()
    # This waits for the cancellation, and the cell would refuse it if the session still had a claim.
    session.acquire("/locks/requested").release()
    wait_until(lambda: not client.get_lock("/locks/held").holders)
    assert client.get_lock("/locks/requested") == lockcell.LockState([], [])
    assert session.state is SessionState.SAFE


@pytest.mark.parametrize("is_release_first", [False, True])
def test_unknown_outcomes_of_a_default_client_leave_no_claim(
    cell: LocalCell, client: lockcell.Client, monkeypatch: pytest.MonkeyPatch, is_release_first: bool
) -> None:
    owner = cell.create_client()
    session = owner.create_session(lease=60)
    calls = [lambda: session.try_acquire("/locks/requested"), session.acquire("/locks/held").release]
    first_call, second_call = reversed(calls) if is_release_first else calls
    send_request = Connection.send_request

    async def pause_and_send(connection: Connection, method: str, target: str, *arguments: Any) -> None:
        if target.startswith("/v1/locks/"):
            monkeypatch.undo()
            pause.enter_context(cell.pause_all())
        await send_request(connection, method, target, *arguments)

    owner._core._transport.timeout = 3
    with contextlib.ExitStack() as pause:
        monkeypatch.setattr(Connection, "send_request", pause_and_send)
        with pytest.raises(lockcell.OutcomeUnknownError):
            first_call()
        # This call sends a copy only if a connection remains whose replica has identified itself.
        with pytest.raises((lockcell.OutcomeUnknownError, lockcell.UnavailableError)):
            second_call()
    owner._core._transport.timeout = TIMEOUT_SECONDS
    session.acquire("/locks/requested").release()
    wait_until(lambda: not client.get_lock("/locks/held").holders)
    assert client.get_lock("/locks/requested") == lockcell.LockState([], [])
    assert session.state is SessionState.SAFE


@pytest.mark.parametrize("uses_tls", [True])
def test_claims_are_undone_after_a_rejected_certificate_is_replaced(
    cell: LocalCell, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("lockcell._endpoint._MAX_IDLE_CONNECTIONS", 0)  # Each request has a TLS handshake.
    files = [tmp_path / "certs" / name for name in ("ca.crt", "operator.crt", "operator.key")]
    observer = lockcell.Client(cell.http_addresses, ssl_context=cell.create_ssl_context("operator"))
    owner = lockcell.Client(cell.http_addresses, credentials=lockcell.Credentials(*files))
    with ThreadPoolExecutor() as executor, observer, owner:
        observer.create_session(lease=60).acquire("/awaited")
        session = owner.create_session()
        held = session.acquire("/held")
        waiter = executor.submit(session.acquire, "/awaited")
        wait_until(lambda: observer.get_lock("/awaited").waiters)
        wait_until(lambda: any(endpoint.has_waits() for endpoint in owner._core._transport._endpoints))
        authority = files[0].read_bytes()
        files[0].write_bytes(files[1].read_bytes())

        def disconnect_waiter() -> bool:
            for endpoint in owner._core._transport._endpoints:
                endpoint.disconnect()
            return waiter.done()

        wait_until(disconnect_waiter)
        assert isinstance(waiter.exception(), lockcell.UnauthenticatedError)
        with pytest.raises(lockcell.UnauthenticatedError):
            held.release()
        wait_until(lambda: all(thread.name != "lockcell-release" for thread in threading.enumerate()))
        files[0].write_bytes(authority)
        wait_until(lambda: not observer.get_lock("/held").holders)
        wait_until(lambda: not observer.get_lock("/awaited").waiters)
        assert session.state is SessionState.SAFE


def test_failed_release_continues_at_the_thread_limit(
    cell: LocalCell, client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse_thread(_: threading.Thread) -> None:
        raise RuntimeError("can't start new thread")

    session = client.create_session()
    lock = session.acquire("/lock")
    monkeypatch.setattr(threading.Thread, "start", refuse_thread)
    for replica in cell.replicas:
        replica.kill()
    client._core._transport.timeout = 0.1
    with pytest.raises((lockcell.UnavailableError, lockcell.OutcomeUnknownError)):
        lock.release()
    client._core._transport.timeout = TIMEOUT_SECONDS
    for replica in cell.replicas:
        replica.start()
    wait_until(lambda: not client.get_lock("/lock").holders)
    assert session.state is SessionState.SAFE


@with_stable_primary
def test_reader_of_a_lock_cannot_release_it(cell: LocalCell, client: lockcell.Client) -> None:
    lock = client.create_session().acquire("/lock")
    [holder] = client.get_lock("/lock").holders
    release = f"/v1/locks/lock?session_id={holder.session_id}&sequencer={holder.sequencer}"
    for target in (release, f"/v1/sessions/{holder.session_id}"):
        assert cell.send_delete(target, {}) == 403
    assert client.check_sequencer("/lock", lock.sequencer)


def test_acquire_waits_through_an_outage_longer_than_the_client_timeout(
    cell: LocalCell, client: lockcell.Client
) -> None:
    session = client.create_session()
    client._core._transport.timeout = 0.1
    with ThreadPoolExecutor() as executor, cell.pause_all():
        waiter = executor.submit(session.acquire, "/lock", timeout=TIMEOUT_SECONDS)
        with pytest.raises(TimeoutError):
            waiter.result(0.5)
        client._core._transport.timeout = TIMEOUT_SECONDS
    assert client.check_sequencer("/lock", waiter.result().sequencer)


def test_session_survives_an_outage_longer_than_its_lease(cell: LocalCell, client: lockcell.Client) -> None:
    states: queue.Queue[SessionState] = queue.Queue()
    lock = client.create_session(lease=4, on_state_change=states.put).acquire("/lock")
    with cell.pause_all():
        assert states.get(timeout=TIMEOUT_SECONDS) is SessionState.JEOPARDY
        assert not lock.wait_until_valid(timeout=0.01)
    assert states.get(timeout=TIMEOUT_SECONDS) is SessionState.SAFE
    assert lock.wait_until_valid()
    assert client.check_sequencer("/lock", lock.sequencer)


def test_session_expires_after_the_grace_period(
    cell: LocalCell, client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    lock = client.create_session(lease=2).acquire("/lock")
    # The next session has the default grace period, which must outlast the request that creates it.
    with cell.pause_all(), monkeypatch.context() as patches:
        patches.setattr("lockcell._lease._GRACE_PERIOD_SECONDS", 0.1)
        wait_until(lambda: not lock.is_valid)
        with pytest.raises(lockcell.SessionExpiredError):
            lock.wait_until_valid()
    client.create_session().acquire("/lock", timeout=TIMEOUT_SECONDS)
    assert not lock.is_valid


PAUSED_HOLDER = """
import signal, sys, lockcell
client = lockcell.Client(sys.argv[1:])
with client.create_session(lease=2).acquire("/lock") as lock:
    signal.raise_signal(signal.SIGSTOP)
    print(lock.is_valid)
    client.put("/a", "late", fence=lock)
"""


def test_paused_holder_knows_at_once_and_is_fenced(cell: LocalCell, client: lockcell.Client) -> None:
    with subprocess.Popen(
        [sys.executable, "-c", PAUSED_HOLDER, *cell.http_addresses],
        cwd=REPOSITORY / "clients/python/src",
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    ) as holder:
        os.waitid(os.P_PID, holder.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        try:
            client.create_session().acquire("/lock", timeout=TIMEOUT_SECONDS)
        finally:
            holder.send_signal(signal.SIGCONT)
        stdout, stderr = holder.communicate(timeout=TIMEOUT_SECONDS)
    assert stdout == "False\n"
    assert "StaleSequencerError" in stderr.splitlines()[-1]


def test_blocking_client_rejects_a_coroutine(client: lockcell.Client) -> None:
    async def do_work(_: object) -> None:
        pytest.fail("the coroutine ran")

    session = client.create_session()
    functions: list[Callable[[object], object]] = [do_work, lambda lock: do_work([lock])]
    for function in functions:
        with pytest.raises(TypeError, match="expected a function that blocks"):
            session.run_with_lock("/lock", function)
        assert not client.get_lock("/lock").holders
    with pytest.raises(TypeError, match="on_state_change is"):
        client.create_session(on_state_change=do_work)
    client.create_group("/group", 1)
    with client.open_shard_table("/group") as table, pytest.raises(TypeError, match="send is"):
        table.route(0, functions[0], timeout=1)


def test_client_port_names_the_http_port(cell: LocalCell) -> None:
    with (
        lockcell.Client(cell.replicas[0].client_address, timeout=2) as client,
        pytest.raises(lockcell.UnavailableError, match="--listen-http"),
    ):
        client.get("/a")


def test_lease_of_another_type_names_the_unit(client: lockcell.Client) -> None:
    with pytest.raises(TypeError, match=r"lease is .* expected a number of seconds"):
        client.create_session(lease=timedelta(seconds=5))  # type: ignore[arg-type]


def test_run_with_lock_releases_after_a_result_or_an_exception(client: lockcell.Client) -> None:
    session = client.create_session()
    assert session.run_with_lock("/lock", lambda lock: client.check_sequencer(lock.path, lock.sequencer))
    assert not client.get_lock("/lock").holders
    with pytest.raises(ZeroDivisionError):
        session.run_with_lock("/lock", lambda lock: lock.sequencer / 0)
    with client.create_session().acquire("/lock", timeout=0), pytest.raises(lockcell.LockHeldError):
        session.run_with_lock("/lock", lambda _: pytest.fail("the lock is held"), timeout=0)

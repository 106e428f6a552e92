"""A process with many sessions and little CPU. FULL_SIZE_TESTS=1 also runs the test that depends on speed."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import Mock

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until

import lockcell
from lockcell._threaded.runtime import run_blocking

pytestmark = pytest.mark.parametrize("uses_tls", [True])


@contextlib.contextmanager
def start_sessions(cell: LocalCell, api: str, client_count: int) -> Iterator["subprocess.Popen[bytes]"]:
    tests = Path(__file__).parent
    arguments = [api, str(client_count), str(cell._directory / "certs"), *cell.http_addresses]
    with subprocess.Popen(
        [sys.executable, "-B", tests / "many_sessions.py", *arguments],
        env={**os.environ, "PYTHONPATH": str(tests.parent / "src")},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
    ) as process:
        try:
            count_expired_sessions(process)
            yield process
        finally:
            process.kill()


def count_expired_sessions(process: "subprocess.Popen[bytes]") -> int:
    assert process.stdin
    assert process.stdout
    process.stdin.write(b"\n")
    return int(process.stdout.readline())


def limit_cpu(process: "subprocess.Popen[bytes]", duration: float) -> None:
    """Let `process` run for 6% of `duration` seconds."""
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.094)
        process.send_signal(signal.SIGCONT)
        time.sleep(0.006)


def wait_for_member_addresses(client: lockcell.Client) -> None:
    """A new cell advertises the addresses of its members only after a moment."""
    endpoints = client._core._transport._endpoints
    wait_until(
        lambda: (
            run_blocking(endpoints[0].fetch_identity(TIMEOUT_SECONDS))
            and all(endpoint._is_member_address for endpoint in endpoints)
        )
    )


def test_renewals_dial_each_paused_replica_only_once(
    cell: LocalCell, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The handshakes of an outage use the CPU time that the renewals need after it."""
    context = cell.create_ssl_context("operator")
    with lockcell.Client(cell.http_addresses, ssl_context=context, discovery=False) as client:
        wait_for_member_addresses(client)
        lease = client.create_session(lease=60)._core._lease
        lease._renewal_timeout = 0.1
        wrap_socket = Mock(wraps=context.wrap_socket)
        monkeypatch.setattr(context, "wrap_socket", wrap_socket)
        with cell.pause_all():
            for _ in range(20):
                run_blocking(lease._send_renewal())
    assert wrap_socket.call_count <= len(cell.replicas)


def test_sessions_share_one_dial_to_a_paused_replica_and_recover(
    cell: LocalCell, monkeypatch: pytest.MonkeyPatch
) -> None:
    context = cell.create_ssl_context("operator")
    with lockcell.Client(cell.http_addresses, ssl_context=context, discovery=False) as client:
        wait_for_member_addresses(client)
        sessions = [client.create_session(lease=6) for _ in range(10)]
        unused = client._core._transport._endpoints[-1]
        unused.disconnect()
        others = [replica for replica in cell.replicas if replica.http_address != unused.address]
        connect = Mock(wraps=unused._dialer.connect)
        monkeypatch.setattr(unused._dialer, "connect", connect)
        with cell.pause_all():
            wait_until(lambda: all(session.state is lockcell.SessionState.JEOPARDY for session in sessions))
            wait_until(unused.holds_renewal)
            assert connect.call_count == 1
            for replica in set(cell.replicas) - {others[0]}:
                replica.resume()
            wait_until(lambda: all(session.state is lockcell.SessionState.SAFE for session in sessions))


@pytest.mark.parametrize(
    "api",
    [pytest.param("threads", marks=pytest.mark.xfail(raises=AssertionError, reason="ledger-1")), "asyncio"],
)
@pytest.mark.skipif(not os.environ.get("FULL_SIZE_TESTS"), reason="it needs FULL_SIZE_TESTS=1")
def test_no_session_expires_after_an_outage(cell: LocalCell, api: str) -> None:
    with start_sessions(cell, api, client_count=90) as process:
        limit_cpu(process, 6)
        with cell.pause_all():
            limit_cpu(process, 13)
            for replica in cell.replicas[1:]:
                replica.resume()
            limit_cpu(process, 18)
            time.sleep(2)
            assert count_expired_sessions(process) == 0

"""The retries of a client during and after an outage."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from lockcell import UnavailableError
from lockcell._clock import read_clock
from lockcell._endpoint import ConnectionOptions, Endpoint
from lockcell._threaded.runtime import ThreadRuntime, run_blocking
from lockcell._transport import Transport


def test_retry_count_does_not_depend_on_call_count() -> None:
    transport = Transport(
        [f"127.0.0.1:{port}" for port in range(1, 6)], ConnectionOptions(ThreadRuntime()), 1, 1
    )  # Nothing connects.
    call_count, deadline = 20, read_clock() + 0.6
    attempts = []

    async def refuse_attempt(endpoint: Endpoint, _timeout: float) -> None:
        attempts.append(endpoint)
        raise UnavailableError("the cell has no primary")

    def run_call(_index: int) -> None:
        with pytest.raises(UnavailableError):
            run_blocking(transport.retry(refuse_attempt, deadline))

    with ThreadPoolExecutor(call_count) as executor:
        list(executor.map(run_call, range(call_count)))
    # With the least jitter, retries are due after 0, 10, 30, 70, 150 and 310 ms.
    assert len(attempts) <= call_count + 6


@pytest.mark.parametrize(("error", "is_restored"), [(ConnectionResetError(), True), (TimeoutError(), False)])
def test_client_returns_only_to_a_stopped_replica(
    monkeypatch: pytest.MonkeyPatch, error: Exception, is_restored: bool
) -> None:
    transport = Transport(
        ["127.0.0.1:1", "127.0.0.1:2"], ConnectionOptions(ThreadRuntime()), 1, 1
    )  # Nothing connects.
    first = transport.get_current_endpoint()
    transport.report_failure(first, error)
    monkeypatch.setattr("lockcell._transport.read_clock", lambda: 0)
    assert transport.get_current_endpoint() is not first
    monkeypatch.setattr("lockcell._transport.read_clock", lambda: read_clock() + 3)
    assert (transport.get_current_endpoint() is first) == is_restored

"""Host names, with a resolver that the test controls."""

import socket
import threading
from collections.abc import Iterator
from typing import Any

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until

import lockcell
from lockcell._sockets import Dialer
from lockcell._threaded.runtime import ThreadRuntime, run_blocking


class FakeResolver:
    """Resolves the name localhost to `address`, or fails if that is None."""

    def __init__(self) -> None:
        self.address: str | None = "127.0.0.1"
        self.may_answer = threading.Event()
        self.may_answer.set()
        self._look_up = socket.getaddrinfo

    def look_up(self, host: str, *arguments: Any, **options: Any) -> Any:
        if host != "localhost":
            return self._look_up(host, *arguments, **options)
        assert self.may_answer.wait(TIMEOUT_SECONDS)
        if self.address is None:
            raise socket.gaierror(socket.EAI_AGAIN, "no name server answers")
        return self._look_up(self.address, *arguments, **options)


@pytest.fixture
def resolver(monkeypatch: pytest.MonkeyPatch) -> Iterator[FakeResolver]:
    fake = FakeResolver()
    monkeypatch.setattr(socket, "getaddrinfo", fake.look_up)
    yield fake
    fake.may_answer.set()


@pytest.mark.parametrize("is_silent", [False, True])
def test_client_reconnects_without_the_resolver(
    cell: LocalCell, resolver: FakeResolver, is_silent: bool
) -> None:
    endpoints = [address.replace("127.0.0.1", "localhost") for address in cell.http_addresses]
    with lockcell.Client(endpoints, discovery=False) as client:
        client.put("/file", b"content")
        resolver.address = None
        if is_silent:
            resolver.may_answer.clear()
        for replica in cell.replicas:
            replica.kill()
        for replica in cell.replicas:
            replica.start()
        assert client.get("/file").content == b"content"


def test_first_lookup_outlasts_its_connection_attempt(resolver: FakeResolver) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        resolver.may_answer.clear()
        dialer = Dialer(ThreadRuntime(), "localhost", listener.getsockname()[1])
        with pytest.raises(TimeoutError, match="lookup of localhost"):
            run_blocking(dialer.connect(0.01))
        resolver.may_answer.set()
        with run_blocking(dialer.connect(TIMEOUT_SECONDS)) as connected:
            assert connected.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 60_000


def test_name_that_moves_is_followed_although_the_old_address_answers(resolver: FakeResolver) -> None:
    with socket.create_server(("127.0.0.1", 0)) as old_listener:
        port = old_listener.getsockname()[1]
        dialer = Dialer(ThreadRuntime(), "localhost", port)

        def get_connected_address() -> str:
            with run_blocking(dialer.connect(TIMEOUT_SECONDS)) as connected:
                return str(connected.getpeername()[0])

        assert get_connected_address() == "127.0.0.1"
        with socket.create_server(("127.0.0.2", port)):
            resolver.address = "127.0.0.2"
            wait_until(lambda: get_connected_address() == "127.0.0.2")

import gc
import os
import socket
from typing import Any

import pytest
from local_cell import LocalCell

import lockcell


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_process_cannot_use_or_close_what_it_inherited(client: lockcell.Client) -> None:
    session = client.create_session()
    lock = session.acquire("/lock")
    watch = client.watch("/a")
    client.put("/a", "first")
    child_id = os.fork()
    if child_id == 0:
        exit_code = 1
        try:
            with client, session, lock, watch:
                assert not lock.is_valid
                with pytest.raises(lockcell.RejectedError, match="fork"):
                    client.get("/a")
                with pytest.raises(lockcell.RejectedError, match="fork"):
                    next(watch)
            exit_code = 0
        finally:
            os._exit(exit_code)
    _, wait_status = os.waitpid(child_id, 0)
    client.put("/a", "second", fence=lock)
    with watch:
        assert [next(watch).type, next(watch).type] == ["file_created", "file_modified"]
    assert wait_status == 0


@pytest.mark.parametrize("uses_tls", [True])
def test_client_without_ssl_context_sends_no_data(cell: LocalCell, monkeypatch: pytest.MonkeyPatch) -> None:
    sent = bytearray()
    send = socket.socket.send

    def record_and_send(connection: socket.socket, data: Any) -> int:
        sent.extend(data)
        return send(connection, data)

    monkeypatch.setattr(socket.socket, "send", record_and_send)
    client = lockcell.Client(cell.http_addresses)
    with client, pytest.raises(lockcell.UnauthenticatedError, match="ssl_context"):
        client.put("/secret", "secret")
    assert sent
    assert b"secret" not in sent


def test_dropped_watch_closes_its_connection(client: lockcell.Client) -> None:
    client.watch("/a")
    gc.collect()
    assert not any(endpoint.has_waits() for endpoint in client._core._transport._endpoints)

import contextlib
import gc
import json
import ssl
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until, with_stable_primary

import lockcell
from lockcell._request_ids import KeyedId
from lockcell._threaded.runtime import run_blocking
from lockcell._transport import Request, Response


def test_mutations_leave_no_stored_bytes(cell: LocalCell, client: lockcell.Client) -> None:
    with cell.create_client().create_session() as session, session.acquire("/lock") as lock:
        client.put("/a", "content", fence=lock, ephemeral=session)
        client.commit(lockcell.Transaction().put("/b", "content", ephemeral=session))
        client.delete("/a")
        with pytest.raises(lockcell.LockHeldError):
            client.create_session().acquire("/lock", timeout=0.01)
    with pytest.raises(lockcell.SessionExpiredError):
        client.put("/a", "content", ephemeral=session)
    assert cell.get_stored_bytes() == 0


@with_stable_primary
def test_space_can_be_freed_over_the_quotas(cell: LocalCell, client: lockcell.Client) -> None:
    for path in ("/a", "/b", "/c"):
        client.put(path, b"x" * 10_000)
    cell.run_command("quota", "set", "--max-stored-bytes=1000")
    cleaner = cell.create_client()
    with pytest.raises(lockcell.QuotaExceededError):
        cleaner.put("/d", "")
    with cleaner.create_session().acquire("/lock") as lock:
        cleaner.put("/a", "shorter", fence=lock)
        cleaner.delete("/b", fence=lock)
    cell.run_command("quota", "set", "--max-sessions=1")
    cell.create_client().delete("/c")
    cleaner.put("/d", "")


@with_stable_primary
def test_write_replaces_an_internal_session_that_the_cell_has_ended(
    cell: LocalCell, client: lockcell.Client
) -> None:
    client.put("/a", "first")
    lease = client._core._writer._lease
    assert lease
    session_id, secret = lease.session_id, lease.numbers.secret
    assert cell.send_delete(f"/v1/sessions/{session_id}", {"Lockcell-Session-Secret": secret}) == 200
    client.put("/a", "second")

    request_id = f"lockcell-session:{session_id}:1:{secret}"
    with pytest.raises(lockcell.OutcomeUnknownError) as unknown:
        client.put("/a", "first", request_id=request_id)
    assert (unknown.value.is_final, unknown.value.request_id) == (True, request_id)
    assert client.get("/a").content == b"second"


def test_unreferenced_client_stops_renewing(cell: LocalCell) -> None:
    client = lockcell.Client(cell.http_addresses)
    with contextlib.closing(client._core._transport):
        client.put("/a", "")
        lease = client._core._writer._lease
        assert lease
        del client
        gc.collect()
        wait_until(lease.has_ended)


@contextlib.contextmanager
def serve_unavailable(headers: dict[str, str]) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(json.dumps({"cell_id": f"{1:016x}"}).encode())

        def do_DELETE(self) -> None:
            self.send_response_only(503)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(json.dumps({"code": "unavailable", "message": "no primary"}).encode())

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_refusal_through_a_proxy_does_not_prove_that_nothing_was_executed() -> None:
    with (
        serve_unavailable({"Server": "nginx"}) as address,
        lockcell.Client(address, timeout=1) as client,
        pytest.raises(lockcell.OutcomeUnknownError),
    ):
        # Client.delete() would raise this error for any key that its caller has chosen.
        run_blocking(
            client._core._transport.send(Request("DELETE", "/v1/files/a", request_id=KeyedId("key")))
        )


@pytest.mark.xfail(strict=True, raises=lockcell.UnavailableError, reason="storage-5")
def test_delete_succeeds_without_space_for_a_session_or_a_key(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    client.put("/a", "", request_id="put")
    send = client._core._transport.send

    async def send_to_exhausted_disks(request: Request, *arguments: Any) -> Response:
        if request.target == "/v1/sessions":
            raise lockcell.QuotaExceededError("too many replicas lack disk space")
        if isinstance(request.request_id, KeyedId):
            raise lockcell.UnavailableError("the result of the request cannot be stored")
        return await send(request, *arguments)

    monkeypatch.setattr(client._core._transport, "send", send_to_exhausted_disks)
    client.delete("/a")


@pytest.mark.parametrize("uses_tls", [True])
def test_keyed_repeat_that_reaches_no_stored_result_has_an_unknown_outcome(cell: LocalCell) -> None:
    def put_order(ssl_context: ssl.SSLContext, timeout: float) -> None:
        with lockcell.Client(cell.http_addresses, ssl_context=ssl_context, timeout=timeout) as client:
            client.put("/order", "booked", request_id="key")

    put_order(cell.create_ssl_context("operator"), TIMEOUT_SECONDS)
    with pytest.raises(lockcell.OutcomeUnknownError, match="CERTIFICATE"):
        put_order(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), TIMEOUT_SECONDS)
    for replica in cell.replicas:
        replica.kill()
    with pytest.raises(lockcell.OutcomeUnknownError) as unknown:
        put_order(cell.create_ssl_context("operator"), 0.1)
    assert unknown.value.request_id == "key"

import ssl
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell

import lockcell


def test_content_and_names_round_trip(client: lockcell.Client) -> None:
    for name, content in {"empty": b"", "a b+%2F?#&ü": b"\x00\xff\r\n", "large": b"x" * (256 << 10)}.items():
        revision = client.put(f"/d/{name}", content)
        assert client.get(f"/d/{name}") == lockcell.File(content, revision)
        [entry] = client.list_directory("/d").entries
        assert entry.info
        assert (entry.name, entry.info.size, entry.info.modify_revision) == (name, len(content), revision)
        assert client.delete(f"/d/{name}", if_revision=revision) > revision
        with pytest.raises(lockcell.NotFoundError):
            client.get(f"/d/{name}")


def test_rejected_requests_change_nothing(client: lockcell.Client) -> None:
    revision = client.put("/a", "original", request_id="first")
    for path in ("a", "/b/../a", "//a", "/a\r\nIf-Match: *"):
        with pytest.raises(lockcell.InvalidArgumentError):
            client.put(path, "")
    with pytest.raises(lockcell.TooLargeError):
        client.put("/a", b"x" * (64 << 20))
    with pytest.raises(lockcell.RevisionMismatchError):
        client.put("/a", "", if_absent=True)
    with pytest.raises(lockcell.InvalidArgumentError):
        client.put("/a", "", if_revision=0)
    with pytest.raises(lockcell.RequestIdReusedError):
        client.delete("/a", request_id="first")
    with pytest.raises(lockcell.StaleSequencerError, match=str(2**53 + 1)):
        client.put("/a", "", fence=lockcell.Grant("/lock", 2**53 + 1))
    with pytest.raises(TypeError, match="bytes-like"):
        client.put("/a", {"key": 1})  # type: ignore[arg-type]
    with pytest.raises(TypeError, match="try_acquire"):
        client.put("/a", "", fence=None)  # type: ignore[arg-type]
    with pytest.raises(lockcell.RevisionMismatchError):
        client.commit(lockcell.Transaction().require_exists("/b").delete("/a"))
    assert client.list_directory("/").revision == revision


def test_transaction_requires_the_current_revision(client: lockcell.Client) -> None:
    revision = client.put("/a", "first")
    client.commit(lockcell.Transaction().require_revision("/a", revision).put("/a", "second"))
    with pytest.raises(lockcell.RevisionMismatchError):
        client.commit(lockcell.Transaction().require_revision("/a", revision).put("/a", "third"))
    assert client.get("/a").content == b"second"


def test_listing_spans_pages(client: lockcell.Client) -> None:
    names = [f"{index // 100:02}/{index:04}" for index in range(1100)]
    for start in range(0, len(names), 100):
        transaction = lockcell.Transaction()
        for name in names[start : start + 100]:
            transaction.require_absent(f"/{name}").put(f"/{name}", b"\xff")
        client.commit(transaction)
    assert [entry.name for entry in client.list_directory("/", recursive=True).entries] == names
    assert client.list_directory("/").entries[0] == lockcell.DirectoryEntry("00", None)


def test_closing_ends_a_blocked_watch(client: lockcell.Client) -> None:
    first, second = client.watch("/a"), client.watch("/a")
    revision = client.put("/a", "")
    assert next(first).revision == next(second).revision == revision
    with ThreadPoolExecutor() as executor:
        for watch, close in ((first, first.close), (second, client.close)):
            remainder = executor.submit(list[lockcell.Event], watch)
            client.get("/a")
            close()
            assert remainder.result(TIMEOUT_SECONDS) == []


@pytest.mark.parametrize("uses_tls", [True])
def test_tls(cell: LocalCell) -> None:
    with lockcell.Client(cell.http_addresses, ssl_context=cell.create_ssl_context("operator")) as client:
        with client.watch("/lock", locks=True) as watch, client.create_session().acquire("/lock") as lock:
            assert next(watch).sequencer == lock.sequencer
        client.put("/a", "")
    for context in (cell.create_ssl_context(None), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)):
        client = lockcell.Client(cell.http_addresses, ssl_context=context)
        with client, pytest.raises(lockcell.UnauthenticatedError):
            client.put("/a", "")


@pytest.mark.parametrize("endpoints", ["", [], "localhost", "https://localhost:1", "localhost:1/v1"])
def test_invalid_endpoints(endpoints: str | list[str]) -> None:
    with pytest.raises(ValueError, match="endpoint"):
        lockcell.Client(endpoints)


def test_compacted_watch_names_the_oldest_revision(client: lockcell.Client) -> None:
    revision = client.put("/a", "")
    with pytest.raises(lockcell.HistoryCompactedError) as raised:
        client.watch("/a", after_revision=1)
    oldest_revision = raised.value.oldest_revision
    assert oldest_revision is not None
    assert str(oldest_revision) in str(raised.value)
    with client.watch("/a", after_revision=oldest_revision) as watch:
        assert next(watch).revision == revision

"""What the conformance suite does not cover: the types of points, pages, and the outcome of a revert."""

import time
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from local_cell import with_stable_primary

import lockcell
from lockcell._connection import Connection
from lockcell._http import HttpResponse


def write_files(client: lockcell.Client, count: int, content: str) -> int:
    for start in range(0, count, 100):
        transaction = lockcell.Transaction()
        for index in range(start, start + 100):
            transaction.put(f"/files/{index}", content)
        revision = client.commit(transaction)
    return revision


@with_stable_primary
def test_point_is_a_revision_a_time_or_an_age(client: lockcell.Client) -> None:
    revision = client.put("/a", "old")
    time.sleep(0.05)
    between = datetime.now(UTC)
    time.sleep(0.05)
    client.put("/a", "newer")
    points: list[lockcell.Point] = [revision, str(revision), between, between.astimezone(), timedelta(0)]
    assert [client.get("/a", at=point).content for point in points] == [b"old"] * 4 + [b"newer"]
    newest, oldest = client.list_versions("/a")
    assert (newest.change, newest.size, oldest.change, oldest.revision) == ("update", 5, "create", revision)
    assert oldest.time
    assert newest.time
    assert oldest.time < between < newest.time
    invalid_points: list[Any] = [between.replace(tzinfo=None), timedelta(hours=-1), -1, 1.5, True, ""]
    for point in invalid_points:
        with pytest.raises(lockcell.InvalidArgumentError):
            client.get("/a", at=point)


@with_stable_primary
def test_all_pages_of_a_past_read_have_one_point(client: lockcell.Client) -> None:
    first = write_files(client, 2500, "first")
    write_files(client, 2500, "second")
    pages, changes = (
        client.list_pages("/files", at=timedelta(0)),
        client.list_changes("/files", first, recursive=True),
    )
    read_pages, read_changes = [next(pages)], [next(changes)]
    assert len(client.revert("/files", first, recursive=True).changes) == 2500
    read_pages += pages
    read_changes += changes
    assert len(read_pages) > 1
    assert [entry.info and entry.info.size for page in read_pages for entry in page.entries] == [6] * 2500
    assert [change.new and change.new.size for change in read_changes] == [6] * 2500


@with_stable_primary
@pytest.mark.parametrize("has_concurrent_write", [False, True])
def test_repeated_revert_overwrites_no_later_write(
    client: lockcell.Client, monkeypatch: pytest.MonkeyPatch, has_concurrent_write: bool
) -> None:
    revision = client.put("/a", "good")
    client.put("/a", "bad")
    read_response = Connection.read_response

    async def drop_response_of_revert(connection: Connection) -> HttpResponse:
        response = await read_response(connection)
        if b"is_atomic" not in response.body:
            return response
        monkeypatch.undo()
        if has_concurrent_write:
            client.put("/a", "later")
        raise ConnectionResetError

    monkeypatch.setattr(Connection, "read_response", drop_response_of_revert)
    if has_concurrent_write:
        with pytest.raises(lockcell.OutcomeUnknownError):
            client.revert("/a", revision)
    else:
        client.revert("/a", revision)
    assert client.get("/a").content == (b"later" if has_concurrent_write else b"good")

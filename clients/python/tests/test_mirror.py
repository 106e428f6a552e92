import itertools
import os
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cell import TIMEOUT_SECONDS, LocalCell, wait_until

import lockcell


def test_get_files_omits_absent_files_and_has_limits(client: lockcell.Client) -> None:
    revision = client.commit(lockcell.Transaction().put("/a", b"\xff").put("/b", ""))
    snapshot = client.get_files(["/a", "/absent", "/b"])
    assert snapshot == {"/a": lockcell.File(b"\xff", revision), "/b": lockcell.File(b"", revision)}
    assert snapshot.revision == revision
    with pytest.raises(lockcell.TooLargeError, match="128"):
        client.get_files(["/a"] * 129)
    with pytest.raises(TypeError):
        client.get_files("/a")


def test_mirror_follows_changes_until_the_client_closes(client: lockcell.Client) -> None:
    with pytest.raises(lockcell.InvalidArgumentError):
        client.mirror("/a//b")
    mirror = client.mirror("/a")
    empty = mirror.read_cached()
    revision = client.commit(lockcell.Transaction().put("/a", "1").put("/a/b", "2").put("/ab", "3"))
    first = mirror.wait_for_change(empty, TIMEOUT_SECONDS)
    client.delete("/a/b")
    assert list(mirror.read()) == ["/a"]
    assert (len(empty), first["/a/b"]) == (0, lockcell.File(b"2", revision))

    previous, revision = mirror.read(), client.delete("/ab")
    assert mirror.read().revision == revision
    with pytest.raises(TimeoutError):
        mirror.wait_for_change(previous, timeout=0)
    threading.Timer(0.05, client.close).start()
    with pytest.raises(lockcell.UnavailableError, match="closed"):
        mirror.wait_for_change(previous)


def test_snapshots_are_never_mixed_during_failovers(cell: LocalCell, client: lockcell.Client) -> None:
    """Each transaction moves a window of 12 files, which exceed one response, by two files."""
    padding = bytes(128 << 10)
    revisions = [client.put(f"/tree/{number}", padding) for number in range(12)]
    revisions.append(client.put("/tree/first", "0"))
    mirror = cell.create_client().mirror("/tree")
    read_counts = [0, 0, 0]
    stop = threading.Event()

    def move_window() -> None:
        for first in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(2, 2)):
            transaction = lockcell.Transaction().put("/tree/first", str(first))
            for number in (first - 2, first - 1):
                transaction.delete(f"/tree/{number}").put(f"/tree/{number + 12}", padding)
            revisions.append(client.commit(transaction))

    def read_new_mirror() -> lockcell.Snapshot:
        with client.mirror("/tree") as new_mirror:
            return new_mirror.read_cached()

    def check_snapshots(index: int, read: Callable[[], lockcell.Snapshot]) -> None:
        while not stop.wait(0.005):
            min_revision, snapshot = revisions[-1], read()
            assert read == mirror.read_cached or snapshot.revision >= min_revision
            first = int(snapshot["/tree/first"].content)
            assert set(snapshot) == {f"/tree/{name}" for name in ("first", *range(first, first + 12))}
            read_counts[index] += 1

    def wait_for_progress() -> None:
        expected_counts = [count + 3 for count in read_counts]
        wait_until(
            lambda: all(map(int.__ge__, read_counts, expected_counts)) or any(task.done() for task in tasks)
        )

    with ThreadPoolExecutor(max_workers=4) as executor:
        reads = enumerate((mirror.read, mirror.read_cached, read_new_mirror))
        tasks = [executor.submit(move_window), *(executor.submit(check_snapshots, *read) for read in reads)]
        try:
            for _ in range(3):
                primary = cell.wait_for_primary()
                primary.kill()
                wait_for_progress()
                primary.start()
        finally:
            stop.set()
    for task in tasks:
        task.result()
    wait_until(lambda: mirror.read_cached().revision >= revisions[-1])


def test_mirror_follows_a_restored_cell(cell: LocalCell, binary: str, tmp_path: Path) -> None:
    client, backup_path = cell.create_client(), str(tmp_path / "backup")
    client.put("/a/saved", "")
    cell.run_command("backup", "save", backup_path)
    client.put("/a/lost", "")
    mirror = client.mirror("/a")
    for replica in cell.replicas:
        replica.kill()
        shutil.rmtree(tmp_path / replica.name)
    for replica in cell.replicas:
        subprocess.check_call(
            [binary, "backup", "restore", backup_path, f"--data-dir={tmp_path / replica.name}"]
        )
        replica.start()
    cell.run_command("init")
    wait_until(lambda: list(mirror.read_cached()) == ["/a/saved"])


@pytest.mark.skipif(not os.environ.get("FULL_SIZE_TESTS"), reason="prints timings; needs FULL_SIZE_TESTS=1")
@pytest.mark.parametrize("file_count", [2, 100_000])
def test_timings(client: lockcell.Client, file_count: int) -> None:
    paths = [f"/tree/{index // 1000}/{index}" for index in range(file_count)]
    for start in range(0, file_count, 128):
        transaction = lockcell.Transaction()
        for path in paths[start : start + 128]:
            transaction.put(path, os.urandom(128))
        client.commit(transaction)
    mirror = client.mirror("/tree")
    assert set(mirror.read()) == set(paths)
    operations: dict[str, Callable[[], object]] = {
        "get_files": lambda: client.get_files(paths[:128]),
        "start": lambda: client.mirror("/tree").close(),
        "read": mirror.read,
        "put and read": lambda: (client.put(paths[0], ""), mirror.read()),
    }
    for (name, operation), _ in itertools.product(operations.items(), range(3)):
        start_time = time.perf_counter()
        operation()
        print(f"{file_count} files, {name}: {1000 * (time.perf_counter() - start_time):.2f} ms")

import contextlib
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cell import REPOSITORY, LocalCell, wait_until

import lockcell


@pytest.fixture(scope="session")
def binary() -> str:
    return subprocess.check_output(["go", "tool", "-n", "lockcell"], cwd=REPOSITORY, text=True).strip()


@pytest.fixture
def uses_tls() -> bool:
    return False


@pytest.fixture
def replica_flags() -> list[str]:
    return []


@pytest.fixture
def cell(binary: str, tmp_path: Path, uses_tls: bool, replica_flags: list[str]) -> Iterator[LocalCell]:
    with contextlib.ExitStack() as resources:
        yield LocalCell(binary, tmp_path, resources, uses_tls, replica_flags)
    wait_until(lambda: not any(thread.name.startswith("lockcell") for thread in threading.enumerate()))


@pytest.fixture
def client(cell: LocalCell) -> lockcell.Client:
    return cell.create_client()

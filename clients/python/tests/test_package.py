import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from local_cell import REPOSITORY, LocalCell


def test_documented_samples_run_with_the_installed_package(
    cell: LocalCell, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = shutil.copytree(
        REPOSITORY / "clients/python", tmp_path / "source", ignore=shutil.ignore_patterns(".*")
    )
    installed = tmp_path / "installed"
    pip_flags = ["--no-index", "--no-build-isolation", "--disable-pip-version-check", f"--target={installed}"]
    subprocess.run([sys.executable, "-m", "pip", "install", *pip_flags, source], check=True)
    shutil.rmtree(source)
    assert (installed / "lockcell/py.typed").exists()

    samples = re.findall(
        r"```python\n(.*?)```", (REPOSITORY / "docs/guides/python-client.md").read_text(), re.DOTALL
    )
    asyncio_samples = [sample for sample in samples if "lockcell.aio" in sample]
    threaded_samples = [sample for sample in samples if sample not in asyncio_samples]
    monkeypatch.setenv("LOCKCELL_HTTP_ENDPOINTS", ",".join(cell.http_addresses))
    for program in (threaded_samples, asyncio_samples):
        assert program
        subprocess.run([sys.executable, "-W", "error", "-c", "\n".join(program)], cwd=installed, check=True)

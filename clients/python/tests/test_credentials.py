"""When Credentials reads its files."""

from pathlib import Path
from unittest import mock

import lockcell


def test_only_new_or_changed_files_are_read(tmp_path: Path) -> None:
    path = tmp_path / "all.pem"
    path.write_text("first")
    with (
        mock.patch("lockcell._credentials.time", create=True) as clock,
        mock.patch.object(lockcell.Credentials, "_create_context", side_effect=object),
        mock.patch.object(lockcell.Credentials, "_read_files", side_effect=path.read_bytes) as read_files,
    ):
        clock.time.return_value = path.stat().st_ctime
        credentials = lockcell.Credentials(path, path, path)
        first_context = credentials.get_context()
        assert read_files.call_count == 2

        clock.time.return_value += 3600
        assert all(credentials.get_context() is first_context for _ in range(10))
        assert read_files.call_count == 3

        path.unlink()
        assert credentials.get_context() is first_context
        path.write_text("second")
        assert credentials.get_context() is not first_context

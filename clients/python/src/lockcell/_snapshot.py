"""Files at one revision."""

import base64
from collections.abc import Iterator, Mapping

from ._models import File, Json


class Snapshot(Mapping[str, File]):
    """An immutable mapping from absolute paths to the files that the cell had at `revision`.

    It reflects every write that was acknowledged before `confirmed_at`, a value of time.time(), which is
    0 for a read of the past.
    """

    def __init__(self, files: dict[str, File], revision: int, confirmed_at: float) -> None:
        self._files = files
        self.revision = revision
        self.confirmed_at = confirmed_at

    def __getitem__(self, path: str) -> File:
        return self._files[path]

    def __iter__(self) -> Iterator[str]:
        return iter(self._files)

    def __len__(self) -> int:
        return len(self._files)

    def __repr__(self) -> str:
        return f"<Snapshot of {len(self)} files at revision {self.revision}>"


def apply_entries(files: dict[str, File], entries: list[Json]) -> bool:
    """Return whether `entries` changed `files`."""
    is_changed = False
    for entry in entries:
        if "content_base64" in entry:
            content = base64.b64decode(entry["content_base64"])
            files[entry["path"]] = File(content, int(entry["modify_revision"]))
            is_changed = True
        elif files.pop(entry["path"], None) is not None:
            is_changed = True
    return is_changed

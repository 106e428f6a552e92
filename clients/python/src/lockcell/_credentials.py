"""TLS files that can be replaced while a client runs."""

import logging
import os
import ssl
import time
from pathlib import Path

# Two changes of a file within this time can have the same timestamps.
_TIMESTAMP_RESOLUTION_SECONDS = 2.0

_FileVersions = list[tuple[int, ...]]


class Credentials:
    """The PEM files of a client. They are checked for changes before each new connection.

    If a file is unreadable, or the certificate does not match the key, the previous contents stay in use,
    and calls retry if the cell refuses those.
    """

    def __init__(
        self,
        ca_file: str | os.PathLike[str],
        certificate_file: str | os.PathLike[str],
        key_file: str | os.PathLike[str],
    ) -> None:
        self._paths = [Path(path).absolute() for path in (ca_file, certificate_file, key_file)]
        # The file versions, contents and context are one attribute, so that threads need no mutex.
        self._loaded = (self._get_versions(), self._read_files(), self._create_context())
        self._last_reload_error: OSError | None = None

    def get_context(self) -> ssl.SSLContext:
        """Return the context for the current files."""
        loaded_versions, loaded_contents, context = self._loaded
        try:
            # Each system call waits for the GIL again, and a read of the files takes many.
            versions = self._get_versions()
            if versions is None or versions != loaded_versions:
                contents = self._read_files()
                if contents != loaded_contents:
                    context = self._create_context()
                self._loaded = (versions, contents, context)
        except OSError as error:
            self._last_reload_error = OSError(str(error))  # The copy retains no stack frames.
            logging.getLogger("lockcell").warning("TLS files rejected: %s", error)
        return context

    def _get_last_reload_error(self) -> OSError | None:
        return self._last_reload_error

    def _get_versions(self) -> _FileVersions | None:
        """Return None if a file is so new that its next change might not alter the result."""
        now, statuses = time.time(), [path.stat() for path in self._paths]
        if any(now - status.st_ctime < _TIMESTAMP_RESOLUTION_SECONDS for status in statuses):
            return None
        return [(s.st_dev, s.st_ino, s.st_size, s.st_mtime_ns, s.st_ctime_ns) for s in statuses]

    def _read_files(self) -> list[bytes]:
        return [path.read_bytes() for path in self._paths]

    def _create_context(self) -> ssl.SSLContext:
        ca_path, certificate_path, key_path = self._paths
        context = ssl.create_default_context(cafile=ca_path)
        context.load_cert_chain(certificate_path, key_path)
        return context

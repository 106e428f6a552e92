"""TLS files that can be replaced while a client runs."""

import logging
import os
import ssl
from pathlib import Path


class Credentials:
    """The PEM files of a client. They are read again before each new connection.

    If a file is unreadable, or the certificate does not match the key, the previous contents stay in use.
    """

    def __init__(
        self,
        ca_file: str | os.PathLike[str],
        certificate_file: str | os.PathLike[str],
        key_file: str | os.PathLike[str],
    ) -> None:
        self._paths = [Path(path).absolute() for path in (ca_file, certificate_file, key_file)]
        # The file contents and their context are one attribute, so that threads need no mutex.
        self._loaded = (self._read_files(), self._create_context())

    def get_context(self) -> ssl.SSLContext:
        """Return the context for the current files."""
        try:
            contents = self._read_files()
            if contents != self._loaded[0]:
                self._loaded = (contents, self._create_context())
        except OSError as error:
            logging.getLogger("lockcell").warning("TLS files rejected: %s", error)
        return self._loaded[1]

    def _read_files(self) -> list[bytes]:
        return [path.read_bytes() for path in self._paths]

    def _create_context(self) -> ssl.SSLContext:
        ca_path, certificate_path, key_path = self._paths
        context = ssl.create_default_context(cafile=ca_path)
        context.load_cert_chain(certificate_path, key_path)
        return context

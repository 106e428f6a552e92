"""A cell of real replica processes on free loopback ports."""

import contextlib
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from http.client import HTTPConnection
from pathlib import Path

import pytest

import lockcell

REPOSITORY = Path(__file__).parents[3]
TIMEOUT_SECONDS = 60.0

# An election makes the outcome of some writes unknown. With this mark, a stall of the machine causes none.
with_stable_primary = pytest.mark.parametrize("replica_flags", [["--silence-timeout=5s"]])


def wait_until(predicate: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.02)


class Replica:
    def __init__(self, name: str, resources: contextlib.ExitStack) -> None:
        self.name = name
        self.peer_address = reserve_address(resources)
        self.client_address = reserve_address(resources)
        self.http_address = reserve_address(resources)
        self.command: list[str] = []

    def start(self) -> None:
        self._process = subprocess.Popen(self.command)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def pause(self) -> None:
        self._process.send_signal(signal.SIGSTOP)
        os.waitpid(self._process.pid, os.WUNTRACED)

    def resume(self) -> None:
        self._process.send_signal(signal.SIGCONT)

    def get_exit_status(self) -> int | None:
        """Return None while the process runs, and the negative number of a signal that has ended it."""
        return self._process.poll()


def reserve_address(resources: contextlib.ExitStack) -> str:
    """A replica can listen on the port, and no other socket gets it while the replica is down."""
    reservation = resources.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reservation.getsockname()[1]}"


class LocalCell:
    """Three replicas. Closing `resources` stops them, after the clients from create_client()."""

    def __init__(
        self, binary: str, directory: Path, resources: contextlib.ExitStack, uses_tls: bool, flags: list[str]
    ) -> None:
        self._binary, self._directory, self.resources = binary, directory, resources
        runtime_directory = resources.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.replicas = [Replica(name, resources) for name in ("r1", "r2", "r3")]
        self.http_addresses = [replica.http_address for replica in self.replicas]
        self._client_flags = ["--endpoints=" + ",".join(replica.client_address for replica in self.replicas)]
        if uses_tls:
            self._run("cert", "create-ca").check_returncode()
            self._client_flags += self._issue_certificate("operator", "--role=operator")
        peers = ",".join(f"{replica.name}={replica.peer_address}" for replica in self.replicas)
        for replica in self.replicas:
            replica.command = [
                binary,
                "serve",
                f"--name={replica.name}",
                f"--data-dir={directory / replica.name}",
                f"--runtime-dir={runtime_directory}",
                f"--peers={peers}",
                f"--listen-client={replica.client_address}",
                f"--listen-http={replica.http_address}",
                *flags,
            ]
            if uses_tls:
                replica.command += self._issue_certificate(
                    replica.name, "--role=replica", "--hosts=127.0.0.1,lockcell"
                )
            replica.start()
            resources.callback(replica.kill)
        self._run("init", *self._client_flags).check_returncode()

    def create_client(
        self, timeout: float = TIMEOUT_SECONDS, attempt_timeout: float = 2, address: str | None = None
    ) -> lockcell.Client:
        client = lockcell.Client(
            address or self.http_addresses,
            timeout=timeout,
            attempt_timeout=attempt_timeout,
            discovery=address is None,
        )
        return self.resources.enter_context(client)

    def run_command(self, *arguments: str) -> bytes:
        result = self._run(*arguments, *self._client_flags)
        result.check_returncode()
        return result.stdout

    def restore(self, backup_path: str) -> None:
        """Replace the data of every replica by the backup file."""
        for replica in self.replicas:
            replica.kill()
        for replica in self.replicas:
            shutil.rmtree(self._directory / replica.name)
            self._run("backup", "restore", backup_path, f"--data-dir={replica.name}").check_returncode()
            replica.start()
        self.run_command("init")

    def get_stored_bytes(self) -> int:
        return int(json.loads(self.run_command("quota", "show", "--json"))["stored_bytes"])

    def send_delete(self, target: str, headers: dict[str, str]) -> int:
        """Return the HTTP status."""
        connection = HTTPConnection(self.wait_for_primary().http_address, timeout=TIMEOUT_SECONDS)
        with contextlib.closing(connection):
            connection.request("DELETE", target, headers=headers)
            return connection.getresponse().status

    def create_ssl_context(self, certificate_name: str | None) -> ssl.SSLContext:
        certificates = self._directory / "certs"
        context = ssl.create_default_context(cafile=certificates / "ca.crt")
        context.verify_flags |= ssl.VERIFY_X509_STRICT  # The default since Python 3.13.
        if certificate_name:
            context.load_cert_chain(
                certificates / f"{certificate_name}.crt", certificates / f"{certificate_name}.key"
            )
        return context

    def wait_for_primary(self) -> Replica:
        """Return the primary once the cell is healthy."""
        status: dict[str, object] = {}

        def is_healthy() -> bool:
            status.update(json.loads(self._run("status", "--json", *self._client_flags).stdout))
            return status["state"] == "healthy"

        try:
            wait_until(is_healthy)
        except AssertionError as error:
            error.add_note(f"exit statuses: {[replica.get_exit_status() for replica in self.replicas]}")
            raise
        return next(replica for replica in self.replicas if replica.name == status["primary"])

    def get_current_replica(self, client: lockcell.Client) -> Replica:
        """Return the replica to which `client` sends its next request."""
        return self.replicas[self.http_addresses.index(client._core._transport._endpoints[0].address)]

    @contextlib.contextmanager
    def pause_all(self) -> Iterator[None]:
        for replica in self.replicas:
            replica.pause()
        try:
            yield
        finally:
            for replica in self.replicas:
                replica.resume()

    def _issue_certificate(self, name: str, *flags: str) -> list[str]:
        self._run("cert", "issue", name, *flags).check_returncode()
        certificates = self._directory / "certs"
        return [
            f"--tls-ca={certificates}/ca.crt",
            f"--tls-cert={certificates}/{name}.crt",
            f"--tls-key={certificates}/{name}.key",
        ]

    def _run(self, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [self._binary, *arguments], cwd=self._directory, stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS
        )

"""The client of one cell."""

import os
import ssl
import time
import weakref
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from typing import Self
from urllib.parse import urlencode

from ._asyncio_runtime import AsyncioRuntime
from ._clock import read_clock
from ._credentials import Credentials
from ._endpoint import ConnectionOptions
from ._errors import StaleSequencerError
from ._groups import GroupMethods
from ._history import HistoryMethods, Point, encode_point
from ._lease import Lease, SessionState
from ._mirror import Mirror
from ._models import (
    NO_FENCE,
    EphemeralOwner,
    File,
    Listing,
    LockState,
    OptionalFence,
    encode_fence,
    parse_directory_entry,
    parse_lock_claim,
)
from ._mutexes import release_owned_mutexes
from ._opening import opens_resource
from ._quotas import QuotaMethods
from ._runtime import Runtime
from ._session import Session
from ._snapshot import Snapshot, apply_entries
from ._traffic import TrafficMethods
from ._transaction import Transaction, encode_content
from ._transport import Request, Transport, build_target
from ._watch import Watch, open_watch
from ._writer import Writer

# The HTTP addresses of `lockcell dev`.
_DEFAULT_ENDPOINTS = tuple(f"127.0.0.1:{port}" for port in range(7501, 7506))


class Client(GroupMethods, HistoryMethods, QuotaMethods, TrafficMethods):
    """A client of one cell. The tasks of one event loop can share it; create a new one after a fork.

    `endpoints` has the HTTP address of each replica, as a sequence or a comma-separated string. Every
    call tries one replica after another, each for `attempt_timeout` seconds, until `timeout` seconds
    have passed. All copies of a mutation have one request ID, so it takes effect at most once.

    The client prefers the members of `zone`, whose default is the environment variable LOCKCELL_ZONE.

    As a context manager it closes itself.
    """

    _create_runtime: Callable[[], Runtime] = AsyncioRuntime

    def __init__(
        self,
        endpoints: Sequence[str] | str | None = None,
        *,
        credentials: Credentials | None = None,
        ssl_context: ssl.SSLContext | None = None,
        timeout: float = 30.0,
        attempt_timeout: float = 2.0,
        discovery: bool = True,
        insecure: bool = False,
        zone: str | None = None,
    ) -> None:
        if credentials and ssl_context:
            raise ValueError("credentials and ssl_context are both set, expected at most one")
        get_ssl_context = (lambda: ssl_context) if ssl_context else None
        runtime = self._create_runtime()
        options = ConnectionOptions(runtime, get_ssl_context, insecure)
        if credentials:
            options = ConnectionOptions(
                runtime, credentials.get_context, insecure, credentials._get_last_reload_error
            )
        if endpoints is None:
            endpoints = os.environ.get("LOCKCELL_HTTP_ENDPOINTS") or _DEFAULT_ENDPOINTS
        addresses = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        zone = os.environ.get("LOCKCELL_ZONE", "").strip() if zone is None else zone
        self._transport = Transport(addresses, options, timeout, attempt_timeout, discovery, zone)
        self._writer = Writer(self._transport)
        weakref.finalize(self, self._writer.stop_renewals)
        self._sessions: set[Session] = set()
        self._workers = set()

    async def get(self, path: str, *, at: Point | None = None) -> File:
        """Return the file, or raise NotFoundError. `at` is a past revision, a datetime or an age."""
        response = await self._transport.send(
            Request("GET", build_target("files", path, at=encode_point(at)))
        )
        return File(response.body, int(response.headers["etag"].strip('"')))

    async def get_files(self, paths: Iterable[str], *, at: Point | None = None) -> Snapshot:
        """Return those of up to 128 files that exist, at one revision, or raise TooLargeError above 2 MiB."""
        if isinstance(paths, str):
            raise TypeError(f"paths is the string {paths!r}, expected a list of paths")
        start_time = time.time() if at is None else 0
        target = "/v1/reads" if at is None else "/v1/reads?" + urlencode({"at": encode_point(at)})
        body = (await self._transport.send(Request("POST", target, {"paths": list(paths)}))).parse_json()
        files: dict[str, File] = {}
        apply_entries(files, body["files"])
        return Snapshot(files, int(body["revision"]), start_time)

    @opens_resource
    async def mirror(self, path: str) -> Mirror:
        """Return a mirror of the file at `path` and all files below it, once it has a snapshot."""
        return await Mirror(self._transport, path)._open()

    async def put(
        self,
        path: str,
        content: bytes | str,
        *,
        if_revision: int | None = None,
        if_absent: bool = False,
        fence: OptionalFence = NO_FENCE,
        ephemeral: EphemeralOwner | None = None,
        request_id: str | None = None,
    ) -> int:
        """Write the file and return its new revision. A str is written as UTF-8.

        The file is deleted when the session `ephemeral` ends. Pass `request_id` to repeat a call safely,
        after OutcomeUnknownError or a restart of the process.
        """
        parameters, headers = encode_fence(fence), _encode_conditions(if_revision, if_absent)
        if ephemeral:
            parameters["ephemeral_session_id"] = str(ephemeral.id)
            headers["Lockcell-Ephemeral-Session-Secret"] = ephemeral.secret
        target = build_target("files", path, **parameters)
        return await self._mutate(Request("PUT", target, encode_content(path, content), headers), request_id)

    async def delete(
        self,
        path: str,
        *,
        if_revision: int | None = None,
        fence: OptionalFence = NO_FENCE,
        request_id: str | None = None,
    ) -> int:
        """Delete the file and return the revision of the deletion, or raise NotFoundError."""
        target = build_target("files", path, **encode_fence(fence))
        return await self._mutate(
            Request("DELETE", target, headers=_encode_conditions(if_revision)), request_id
        )

    async def commit(self, transaction: Transaction, *, request_id: str | None = None) -> int:
        """Apply `transaction` atomically and return its revision."""
        return await self._mutate(Request("POST", "/v1/transactions", transaction.to_json()), request_id)

    async def list_directory(self, path: str, *, recursive: bool = False, at: Point | None = None) -> Listing:
        """Return all entries. With `recursive` they are the files below `path`, by relative path."""
        pages = [page async for page in self.list_pages(path, recursive=recursive, at=at)]
        return Listing([entry for page in pages for entry in page.entries], pages[0].revision)

    async def list_pages(
        self, path: str, *, recursive: bool = False, at: Point | None = None
    ) -> AsyncIterator[Listing]:
        """Yield the entries of list_directory() in pages. Without `at`, each has its own revision."""
        pinned_fields = {} if at is None else {"at": "revision"}
        async for page in self._transport.read_pages(
            "directories", path, pinned_fields, recursive=recursive, at=encode_point(at)
        ):
            yield Listing([parse_directory_entry(entry) for entry in page["entries"]], int(page["revision"]))

    @opens_resource
    async def watch(
        self, path: str, *, after_revision: int | None = None, recursive: bool = False, locks: bool = False
    ) -> Watch:
        """Report the changes of files or, with `locks`, of locks, after `after_revision` or from now."""
        return await open_watch(self._transport, path, after_revision, recursive=recursive, locks=locks)

    async def get_lock(self, path: str) -> LockState:
        """Return the holders and waiters of the lock."""
        body = await self._transport.read_json(build_target("locks", path))
        return LockState(
            holders=[parse_lock_claim(claim) for claim in body["holders"]],
            waiters=[parse_lock_claim(claim) for claim in body["waiters"]],
        )

    async def check_sequencer(self, path: str, sequencer: int) -> bool:
        """Return whether `sequencer` is a current grant of the lock."""
        try:
            # str() turns None into an invalid value instead of an omitted parameter.
            await self._transport.send(Request("GET", build_target("locks", path, sequencer=str(sequencer))))
        except StaleSequencerError:
            return False
        return True

    @opens_resource
    async def create_session(
        self,
        name: str = "",
        *,
        lease: float = 12.0,
        on_state_change: Callable[[SessionState], object] | None = None,
    ) -> Session:
        """Create a session, which is renewed in the background until it is closed.

        `on_state_change` is called in the background too, and may be a coroutine function.
        """
        session_lease = await Lease.create(self._transport, name, lease, on_change=on_state_change)
        session = Session(self._transport, session_lease, self._sessions.discard)
        self._sessions.add(session)
        return session

    async def close(self) -> None:
        """Drain all workers, and close all sessions, watches, mirrors, shard tables and connections.

        A handler that has not returned after the client's timeout keeps its shard until the lease ends.
        After a cancellation the close continues in the background. In a forked process it does nothing.
        """
        if not self._transport.is_inherited:
            await self._transport.runtime.shield(self._close())

    async def _close(self) -> None:
        if self._workers:
            await self._drain_workers()
        for session in self._sessions.copy():
            await session.close()
        await self._writer.close()
        self._transport.close()
        await self._transport.runtime.finish_background_work(self._transport.attempt_timeout)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _drain_workers(self) -> None:
        workers, deadline = self._workers.copy(), read_clock() + self._transport.timeout
        with release_owned_mutexes():
            for worker in workers:
                worker.start_drain()
            for worker in workers:
                await worker._wait_until_stopped(deadline - read_clock())

    async def _mutate(self, request: Request, request_id: str | None) -> int:
        return int((await self._writer.send(request, request_id)).parse_json()["revision"])


def _encode_conditions(if_revision: int | None, if_absent: bool = False) -> dict[str, str]:
    headers = {}
    if if_revision is not None:
        headers["If-Match"] = f'"{if_revision}"'
    if if_absent:
        headers["If-None-Match"] = "*"
    return headers

"""A worker's participation in its group during one session."""

import contextlib
from collections import deque
from dataclasses import dataclass
from typing import TypeVar

from ._errors import (
    HistoryCompactedError,
    InvalidArgumentError,
    LockcellError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    SessionExpiredError,
    UnavailableError,
)
from ._lease import Lease, SessionState, logger
from ._models import Json
from ._ownership import draw_retry_delay
from ._preparation import PreparationTask, Preparer
from ._shard import Handler, ShardSteps, ShardTask
from ._transport import Request, Transport, build_target
from ._watch import Watch, open_watch

_MAX_SHARDS_PER_REQUEST = 256
_DEFAULT_PREPARE_TIMEOUT_MS = 30_000
_MAX_FAILURE_BYTES = 256

_Item = TypeVar("_Item")


@dataclass(frozen=True)
class WorkerConfig:
    path: str
    name: str
    lease: float
    # The body of the request that joins the group, without the session.
    join_fields: Json
    handler: Handler
    prepare: Preparer | None
    host: str


class Membership:
    """The Participation of a worker in a shard group. Safe for concurrent use."""

    def __init__(self, transport: Transport, config: WorkerConfig) -> None:
        self._transport, self._config = transport, config
        self._changed = transport.runtime.create_condition()
        # By sequencer, each grant from its event until the cell has confirmed its release.
        self._tasks: dict[int, ShardTask] = {}
        self._running_count = 0
        self._unsent_releases: deque[ShardTask] = deque()
        # The tasks for which no thread could be started, by sequencer.
        self._unstarted_tasks: dict[int, ShardTask] = {}
        # By index, each preparation from its event until its grant or its cancellation.
        self._preparations: dict[int, PreparationTask] = {}
        self._unsent_preparations: deque[PreparationTask] = deque()
        self._prepare_timeout_ms = _DEFAULT_PREPARE_TIMEOUT_MS
        self._is_leaving = self._is_stopped = False
        self._watch: Watch | None = None

    async def join(self) -> None:
        name, duration = self._config.name, self._config.lease
        self._lease = await Lease.create(self._transport, name, duration, on_change=self._apply_lease_state)
        try:
            self._transport.runtime.spawn("lockcell-shard-releases", self._run_requests)
            # A shard that the cell granted before the watch is open would be unserved until then.
            with contextlib.suppress(InvalidArgumentError, PermissionDeniedError):  # The join reports these.
                self._watch = await self._open_watch()
            await self._send_join()
        except BaseException:
            await self.close_session()
            raise

    async def close_session(self) -> None:
        self.stop()
        await self._lease.close(self._transport.attempt_timeout)

    async def serve(self) -> None:
        """Run handlers until the membership ends. The session is closed after every handler has returned."""
        try:
            while not self._has_ended():
                with contextlib.suppress(HistoryCompactedError, UnavailableError):
                    await self._follow_events()
                self._watch = None
        except (NotFoundError, SessionExpiredError):
            pass  # The session is no longer a worker.
        except PermissionDeniedError:
            # A restored cell, which has ended the session, can lack the worker's access rule for a while.
            if not self._lease.has_ended():
                raise
        finally:
            self.stop()
            with self._changed:
                await self._changed.wait_for(lambda: self._running_count == 0)
            await self._lease.close()

    def leave(self) -> None:
        """Make the cell revoke every shard, after it has chosen the next owner."""
        with self._changed:
            self._is_leaving = True
            self._changed.notify_all()
        self._apply_lease_state(self._lease.get_state())

    def stop(self) -> None:
        """Stop every handler now. Each shard is still released when its handler has returned."""
        with self._changed:
            self._is_stopped = True
            for task in list(self._tasks.values()):
                self._revoke_task(task)
            for index in list(self._preparations):
                self._cancel_preparation(index)
            self._changed.notify_all()
        if watch := self._watch:
            watch._stop()

    def _has_ended(self) -> bool:
        return self._is_stopped or self._lease.has_ended()

    def _needs_requests(self) -> bool:
        """Return False once the session has ended, or serve() can close it, which releases every shard."""
        return not ((self._is_stopped and self._running_count == 0) or self._lease.has_ended())

    def _apply_lease_state(self, state: SessionState) -> None:
        if state is not SessionState.SAFE and (state is not SessionState.JEOPARDY or self._is_leaving):
            self.stop()
        with self._changed:
            for task in list(self._tasks.values()):
                task.apply_lease_state()

    async def _send(
        self, method: str, target: str, fields: Json | None = None, timeout: float | None = None
    ) -> None:
        body = None if fields is None else {"session_id": str(self._lease.session_id), **fields}
        with self._lease.numbers.allocate_id() as request_id:
            await self._lease.send(Request(method, target, body, request_id=request_id), timeout)

    async def _send_join(self) -> None:
        target, fields = build_target("group-workers", self._config.path), self._config.join_fields
        # A worker without `prepare` answers too, which shows that it is alive before a shard is revoked.
        await self._send("POST", target, {**fields, "host": self._config.host, "prepares": True})

    def _build_worker_target(self) -> str:
        return build_target("group-workers", self._config.path, session_id=self._lease.session_id)

    async def _read_grants(self) -> int:
        """Apply the worker's current grants and preparations, and return their revision."""
        body = (await self._lease.send(Request("GET", self._build_worker_target()))).parse_json()
        self._prepare_timeout_ms = body.get("prepare_timeout_ms") or _DEFAULT_PREPARE_TIMEOUT_MS
        grants = {int(grant["sequencer"]): grant for grant in body["grants"]}
        with self._changed:
            for sequencer in self._tasks.keys() - grants.keys():
                self._tasks[sequencer].revoke()
        for sequencer, grant in grants.items():
            await self._apply_grant(grant["index"], sequencer, grant["revoked"])
        revisions = {item["index"]: int(item["revision"]) for item in body.get("preparations", [])}
        with self._changed:
            for index in self._preparations.keys() - revisions.keys():
                self._cancel_preparation(index)
        for index, revision in revisions.items():
            self._apply_preparation(index, revision)
        return int(body["revision"])

    async def _open_watch(self) -> Watch:
        path = f"{self._config.path}/workers/{self._lease.session_id}"
        return await open_watch(self._transport, path, None, recursive=False, locks=True)

    async def _follow_events(self) -> None:
        """Read the worker's grants, and then apply the events that follow the read."""
        async with self._watch or await self._open_watch() as self._watch:
            read_revision = await self._read_grants()
            while not self._is_stopped and (event := await self._watch._take_event()):
                if event.revision <= read_revision:
                    continue
                if event.type == "worker_left":
                    self.stop()
                elif event.shard_index is None:
                    continue
                elif event.type == "shard_prepare":
                    self._apply_preparation(event.shard_index, event.revision)
                elif event.type == "shard_prepare_cancelled":
                    self._cancel_preparation(event.shard_index)
                elif event.type in ("shard_granted", "shard_revoked") and event.sequencer is not None:
                    await self._apply_grant(event.shard_index, event.sequencer, event.type == "shard_revoked")

    def _apply_preparation(self, index: int, revision: int) -> None:
        with self._changed:
            known = self._preparations.get(index)
            if self._is_stopped or (known and known.revision == revision):
                return
            self._cancel_preparation(index)
            preparation = PreparationTask(
                self._transport.runtime, index, revision, self._apply_preparation_result
            )
            self._preparations[index] = preparation
        preparation.start(self._config.prepare)

    def _cancel_preparation(self, index: int) -> None:
        with self._changed:
            preparation = self._preparations.pop(index, None)
        if preparation:
            preparation.cancel()

    def _apply_preparation_result(self, preparation: PreparationTask) -> None:
        """Tell the cell or, if the shard has been granted meanwhile, its task."""
        with self._changed:
            if self._preparations.get(preparation.index) is preparation:
                self._unsent_preparations.append(preparation)
                self._changed.notify_all()
            elif task := self._tasks.get(preparation.sequencer):
                task.apply_preparation_result()

    async def _apply_grant(self, index: int, sequencer: int, is_revoked: bool) -> None:
        with self._changed:
            is_new = sequencer not in self._tasks
            if is_new:
                task = ShardTask(index, f"{self._config.path}/shards/{index}", sequencer, self._lease)
                self._tasks[sequencer] = self._unstarted_tasks[sequencer] = task
                task.preparation = self._preparations.pop(index, None)
                if task.preparation:
                    task.preparation.sequencer = sequencer
            task = self._tasks[sequencer]
            if is_revoked or self._is_stopped:
                self._revoke_task(task)
        if is_new:
            await self._start_task(task)

    def _revoke_task(self, task: ShardTask) -> None:
        task.revoke()
        if self._unstarted_tasks.pop(task.sequencer, None):
            self._queue_release(task)

    async def _start_task(self, task: ShardTask) -> None:
        """Start the thread of `task` if it still needs one, or report that this has failed."""
        config = self._config
        steps = ShardSteps(
            config.prepare, self._prepare_timeout_ms / 1000, config.handler, self._report_failure
        )
        with self._changed:
            if self._is_stopped or task.sequencer not in self._unstarted_tasks:
                return
            try:
                self._transport.runtime.spawn(
                    "lockcell-shard", lambda: task.run(steps), on_exit=lambda: self._finish_task(task)
                )
            except RuntimeError as error:  # The process is at its thread limit.
                failure = f"the handler was not started: {error}"
            else:
                self._running_count += 1
                del self._unstarted_tasks[task.sequencer]
                return
            if not task.schedule_report():
                return
        logger.error("shard %d of group %r: %s", task.index, self._config.path, failure)
        await self._report_failure(task, failure)

    def _finish_task(self, task: ShardTask) -> None:
        with self._changed:
            self._running_count -= 1
            self._queue_release(task)

    def _queue_release(self, task: ShardTask) -> None:
        if task.preparation:
            task.preparation.cancel()
        self._unsent_releases.append(task)
        self._changed.notify_all()

    async def _report_failure(self, task: ShardTask, message: str) -> None:
        fields = {**_encode_grant(task), "message": _sanitize_failure(message)}
        with contextlib.suppress(LockcellError):  # A handler that keeps failing is reported again.
            if not await self._send_report("shard-failures", fields):
                task.reschedule_report()

    async def _send_report(self, route: str, fields: Json) -> bool:
        """Return whether the cell has answered within one attempt timeout.

        It refuses reports while its disks are exhausted, which must delay no handler and no release for long.
        """
        try:
            await self._send(
                "POST", build_target(route, self._config.path), fields, self._transport.attempt_timeout
            )
        except (UnavailableError, OutcomeUnknownError):
            return False
        return True

    async def _run_requests(self) -> None:
        """Send the request to leave, and the releases and the results of preparations in batches.

        In between, start the tasks that have no thread. After stop(), which closes the watch, poll for
        grants and release them.
        """
        has_left = False

        def must_leave() -> bool:
            return (self._is_leaving or self._is_stopped) and not has_left

        def has_work() -> bool:
            has_batch = bool(self._unsent_releases or self._unsent_preparations)
            return has_batch or must_leave() or not self._needs_requests()

        while self._needs_requests():
            with self._changed:
                is_idle = not await self._changed.wait_for(has_work, draw_retry_delay())
                batch = _take_batch(self._unsent_releases)
                # A shard is unserved while its release waits, but not while its preparation does.
                preparations = [] if batch else _take_batch(self._unsent_preparations)
            if must_leave():
                has_left = True
                await self._send_until_answered("DELETE", self._build_worker_target())
            if batch:
                await self._send_releases(batch)
            if preparations:
                await self._send_preparations(preparations)
            for task in self._unstarted_tasks.copy().values():
                if not has_work():
                    await self._start_task(task)
            if is_idle and self._is_stopped:
                with contextlib.suppress(LockcellError):
                    await self._read_grants()

    async def _send_preparations(self, batch: list[PreparationTask]) -> None:
        """Without an answer, queue those again that the cell still awaits."""
        try:
            if await self._send_report(
                "shard-preparations", {"preparations": list(map(_encode_preparation, batch))}
            ):
                return
        except LockcellError as error:
            logger.warning("the report of preparations in group %r failed: %s", self._config.path, error)
            self.stop()
        with self._changed:
            self._unsent_preparations.extend(
                item for item in batch if self._preparations.get(item.index) is item
            )

    async def _send_releases(self, batch: list[ShardTask]) -> None:
        target = build_target("shard-releases", self._config.path)
        await self._send_until_answered("POST", target, {"grants": [_encode_grant(task) for task in batch]})
        with self._changed:
            for task in batch:
                del self._tasks[task.sequencer]

    async def _send_until_answered(self, method: str, target: str, fields: Json | None = None) -> None:
        while self._needs_requests():
            try:
                return await self._send(method, target, fields)
            except (UnavailableError, OutcomeUnknownError):
                continue
            except LockcellError as error:
                # Closing the session releases the shards instead.
                logger.warning("%s %s failed: %s", method, target, error)
                self.stop()
                break
        return None


def _encode_grant(task: ShardTask) -> Json:
    return {"index": task.index, "sequencer": str(task.sequencer)}


def _encode_preparation(preparation: PreparationTask) -> Json:
    failure = _sanitize_failure(preparation.failure or "")
    return {"index": preparation.index, "revision": str(preparation.revision), "failure": failure}


def _sanitize_failure(message: str) -> str:
    message = message.encode(errors="replace")[:_MAX_FAILURE_BYTES].decode(errors="ignore")
    return "".join(character if character.isprintable() else " " for character in message)


def _take_batch(items: deque[_Item]) -> list[_Item]:
    return [items.popleft() for _ in range(min(len(items), _MAX_SHARDS_PER_REQUEST))]

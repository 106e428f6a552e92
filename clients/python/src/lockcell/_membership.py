"""A worker's participation in its group during one session."""

import contextlib
import threading
from collections import deque
from dataclasses import dataclass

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
from ._shard import Handler, ShardTask
from ._transport import Request, Transport, build_target
from ._watch import Watch

_MAX_RELEASES_PER_REQUEST = 256
_MAX_FAILURE_BYTES = 256


@dataclass(frozen=True)
class WorkerConfig:
    path: str
    name: str
    lease: float
    # The body of the request that joins the group, without the session.
    join_fields: Json
    handler: Handler


class Membership:
    """Creates a session and joins the group. One call of serve() must follow. Safe for concurrent use."""

    def __init__(self, transport: Transport, config: WorkerConfig) -> None:
        self._transport, self._config = transport, config
        self._changed = threading.Condition()
        # By sequencer, each grant from its event until the cell has confirmed its release.
        self._tasks: dict[int, ShardTask] = {}
        self._running_count = 0
        self._unsent_releases: deque[ShardTask] = deque()
        # The tasks for which no thread could be started, by sequencer.
        self._unstarted_tasks: dict[int, ShardTask] = {}
        self._is_leaving = self._is_stopped = False
        self._watch: Watch | None = None
        target = build_target("group-workers", config.path)
        self._lease = Lease(transport, config.name, config.lease, on_change=self._apply_lease_state)
        try:
            # A shard that the cell granted before the watch is open would be unserved until then.
            with contextlib.suppress(InvalidArgumentError, PermissionDeniedError):  # The join reports these.
                self._watch = self._open_watch()
            self._send("POST", target, config.join_fields)
        except BaseException:
            self.stop()
            self._lease.close(transport.attempt_timeout)
            raise

    def serve(self) -> None:
        """Run handlers until the membership ends. The session is closed after every handler has returned."""
        try:
            threading.Thread(target=self._run_requests, name="lockcell-shard-releases", daemon=True).start()
            while not self._has_ended():
                with contextlib.suppress(HistoryCompactedError, UnavailableError):
                    self._follow_events()
                self._watch = None
        except NotFoundError:
            pass  # The session is no longer a worker.
        except SessionExpiredError:  # A read can find that before a renewal does.
            self._lease.end(SessionState.EXPIRED)
        finally:
            self.stop()
            with self._changed:
                self._changed.wait_for(lambda: self._running_count == 0)
            self._lease.close()

    def leave(self) -> None:
        """Make the cell revoke every shard, after it has chosen the next owner."""
        with self._changed:
            self._is_leaving = True
            self._changed.notify_all()
        self._apply_lease_state(self._lease.get_state())

    def stop(self) -> None:
        """Stop every handler now."""
        with self._changed:
            self._is_stopped = True
            for task in self._tasks.values():
                task.revoke()
            self._changed.notify_all()
        if watch := self._watch:
            watch.close()

    def _has_ended(self) -> bool:
        return self._is_stopped or self._lease.has_ended()

    def _apply_lease_state(self, state: SessionState) -> None:
        if state is not SessionState.SAFE and (state is not SessionState.JEOPARDY or self._is_leaving):
            self.stop()
        with self._changed:
            for task in self._tasks.values():
                task.apply_lease_state()

    def _send(self, method: str, target: str, fields: Json | None = None) -> None:
        body = None if fields is None else {"session_id": str(self._lease.session_id), **fields}
        with self._lease.numbers.allocate_id() as request_id:
            self._transport.send(Request(method, target, body, request_id=request_id))

    def _build_worker_target(self) -> str:
        return build_target("group-workers", self._config.path, session_id=self._lease.session_id)

    def _read_grants(self) -> int:
        """Apply the worker's current grants, and return their revision."""
        body = self._transport.send(Request("GET", self._build_worker_target())).parse_json()
        grants = {int(grant["sequencer"]): grant for grant in body["grants"]}
        with self._changed:
            for sequencer in self._tasks.keys() - grants.keys():
                self._tasks[sequencer].revoke()
        for sequencer, grant in grants.items():
            self._apply_grant(grant["index"], sequencer, grant["revoked"])
        return int(body["revision"])

    def _open_watch(self) -> Watch:
        path = f"{self._config.path}/workers/{self._lease.session_id}"
        return Watch(self._transport, path, None, recursive=False, locks=True)

    def _follow_events(self) -> None:
        """Read the worker's grants, and then apply the events that follow the read."""
        with self._watch or self._open_watch() as self._watch:
            read_revision = self._read_grants()
            while not self._is_stopped and (event := next(self._watch, None)):
                if event.revision <= read_revision:
                    continue
                if event.type == "worker_left":
                    self.stop()
                elif event.shard_index is not None and event.sequencer is not None:
                    self._apply_grant(event.shard_index, event.sequencer, event.type == "shard_revoked")

    def _apply_grant(self, index: int, sequencer: int, is_revoked: bool) -> None:
        with self._changed:
            if self._is_stopped:
                return
            is_new = sequencer not in self._tasks
            if is_new:
                task = ShardTask(index, f"{self._config.path}/shards/{index}", sequencer, self._lease)
                self._tasks[sequencer] = self._unstarted_tasks[sequencer] = task
            task = self._tasks[sequencer]
            if is_revoked:
                task.revoke()
                if self._unstarted_tasks.pop(sequencer, None):
                    self._queue_release(task)
            if is_revoked or not is_new:
                return
            try:
                threading.Thread(
                    target=self._run_task, args=(task,), name="lockcell-shard", daemon=True
                ).start()
            except RuntimeError as error:  # The process is at its thread limit.
                failure = f"the handler was not started: {error}"
            else:
                self._running_count += 1
                del self._unstarted_tasks[sequencer]
                return
        logger.error("shard %d of group %r: %s", index, self._config.path, failure)
        self._report_failure(task, failure)

    def _run_task(self, task: ShardTask) -> None:
        try:
            task.run(self._config.handler, self._report_failure)
        finally:
            with self._changed:
                self._running_count -= 1
                self._queue_release(task)

    def _queue_release(self, task: ShardTask) -> None:
        self._unsent_releases.append(task)
        self._changed.notify_all()

    def _report_failure(self, task: ShardTask, message: str) -> None:
        message = message.encode(errors="replace")[:_MAX_FAILURE_BYTES].decode(errors="ignore")
        message = "".join(character if character.isprintable() else " " for character in message)
        with contextlib.suppress(LockcellError):  # A handler that keeps failing is reported again.
            self._send(
                "POST",
                build_target("shard-failures", self._config.path),
                {**_encode_grant(task), "message": message},
            )

    def _run_requests(self) -> None:
        """Send the request to leave, and the releases in batches."""
        has_left = False

        def has_work() -> bool:
            return self._is_stopped or bool(self._unsent_releases) or self._is_leaving != has_left

        while not self._has_ended():
            with self._changed:
                self._changed.wait_for(has_work)
                batch_size = min(len(self._unsent_releases), _MAX_RELEASES_PER_REQUEST)
                batch = [self._unsent_releases.popleft() for _ in range(batch_size)]
            if self._is_leaving and not has_left:
                has_left = True
                self._send_until_answered("DELETE", self._build_worker_target())
            if batch:
                target = build_target("shard-releases", self._config.path)
                self._send_until_answered("POST", target, {"grants": [_encode_grant(task) for task in batch]})
            with self._changed:
                for task in batch:
                    del self._tasks[task.sequencer]

    def _send_until_answered(self, method: str, target: str, fields: Json | None = None) -> None:
        while not self._has_ended():
            try:
                return self._send(method, target, fields)
            except (UnavailableError, OutcomeUnknownError):
                continue
            except LockcellError as error:
                # Closing the session releases the shards instead.
                logger.warning("%s %s failed: %s", method, target, error)
                self.stop()
        return None


def _encode_grant(task: ShardTask) -> Json:
    return {"index": task.index, "sequencer": str(task.sequencer)}

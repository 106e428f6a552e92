"""Results of reads, and their construction from the JSON of the HTTP API."""

import base64
import enum
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Protocol

Json = dict[str, Any]


class Fence(Protocol):
    """A grant on which a mutation is conditional: a Lock, a Shard, or a Grant from another process."""

    @property
    def path(self) -> str: ...

    @property
    def sequencer(self) -> int: ...


class _Default(enum.Enum):
    NO_FENCE = enum.auto()


# The default of a parameter `fence` is not None, which is what a failed try_acquire() returns.
NO_FENCE = _Default.NO_FENCE
OptionalFence = Fence | _Default


def encode_fence(fence: OptionalFence | None) -> dict[str, str]:
    if fence is None:
        raise TypeError("fence is None; check the result of try_acquire() before writing")
    return {} if isinstance(fence, _Default) else {"lock": fence.path, "sequencer": str(fence.sequencer)}


class EphemeralOwner(Protocol):
    """A Session of either API."""

    @property
    def id(self) -> int: ...

    @property
    def secret(self) -> str: ...


@dataclass(frozen=True)
class Grant:
    """One grant of the lock at `path`."""

    path: str
    sequencer: int


@dataclass(frozen=True)
class File:
    """The content of a file. `revision` is its modify revision, for `if_revision`."""

    content: bytes
    revision: int


@dataclass(frozen=True)
class FileInfo:
    """The metadata of a file. `checksum` is the XXH64 of its content."""

    size: int
    checksum: int
    create_revision: int
    modify_revision: int
    ephemeral_session_id: int | None


@dataclass(frozen=True)
class DirectoryEntry:
    """A file or, if `info` is None, a directory."""

    name: str
    info: FileInfo | None


@dataclass(frozen=True)
class Listing:
    """The entries of a directory. A watch after `revision` reports every change that they may lack."""

    entries: list[DirectoryEntry]
    revision: int


@dataclass(frozen=True)
class LockClaim:
    """A holder or, if `sequencer` is None, a waiter."""

    session_id: int
    session_name: str
    is_shared: bool
    sequencer: int | None
    value: bytes
    since: datetime


@dataclass(frozen=True)
class LockState:
    """The holders of a lock and the head of its wait queue."""

    holders: list[LockClaim]
    waiters: list[LockClaim]


@dataclass(frozen=True)
class Event:
    """A change of a file or a lock. `type` is, for example, "file_modified" or "lock_acquired"."""

    type: str
    path: str
    revision: int
    cause: str
    sequencer: int | None
    session_id: int | None
    # The events of a shard group have its count, and those of one shard its index.
    shard_count: int | None = None
    shard_index: int | None = None
    # These describe a new owner or worker.
    worker_name: str | None = None
    value: bytes | None = None


def parse_lock_value(body: Json) -> bytes:
    value: str = body["value"]
    return base64.b64decode(body["value_base64"]) if "value_base64" in body else value.encode()


def _get_optional_integer(body: Json, field: str) -> int | None:
    return int(body[field]) if field in body else None


def parse_directory_entry(body: Json) -> DirectoryEntry:
    return DirectoryEntry(body["name"], None if body["is_directory"] else parse_file_info(body))


def parse_file_info(body: Json) -> FileInfo:
    return FileInfo(
        size=body["size"],
        checksum=int(body["checksum"], 16),
        create_revision=int(body["create_revision"]),
        modify_revision=int(body["modify_revision"]),
        ephemeral_session_id=_get_optional_integer(body, "ephemeral_session_id"),
    )


def parse_lock_claim(body: Json) -> LockClaim:
    return LockClaim(
        session_id=int(body["session_id"]),
        session_name=body["session_name"],
        is_shared=body["mode"] == "shared",
        sequencer=_get_optional_integer(body, "sequencer"),
        value=parse_lock_value(body),
        since=datetime.fromisoformat(body.get("acquired_at") or body["waiting_since"]),
    )


def parse_event(body: Json) -> Event:
    return Event(
        type=body["type"],
        path=body["path"],
        revision=int(body["revision"]),
        cause=body["cause"],
        sequencer=_get_optional_integer(body, "sequencer"),
        session_id=_get_optional_integer(body, "session_id"),
        shard_count=body.get("shard_count"),
        shard_index=body.get("shard_index"),
        worker_name=body.get("worker_name"),
        value=parse_lock_value(body) if "value" in body else None,
    )

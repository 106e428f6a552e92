"""Client for lockcell, a replicated lock and small-file service. Start with Client, or the module aio."""

from ._credentials import Credentials
from ._errors import (
    AlreadyHeldError,
    FailedPreconditionError,
    HistoryCompactedError,
    InvalidArgumentError,
    LockcellError,
    LockHeldError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    QuotaExceededError,
    RejectedError,
    RequestIdReusedError,
    RevisionMismatchError,
    SessionExpiredError,
    ShardNotServedError,
    StaleSequencerError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
)
from ._group_models import Group, GroupInfo, GroupSettings, ShardOwner, UnservedShard, WorkerInfo
from ._history import Change, Point, Reversion, Version
from ._lease import SessionState
from ._models import DirectoryEntry, Event, Fence, File, FileInfo, Grant, Listing, LockClaim, LockState
from ._quotas import Quota
from ._snapshot import Snapshot
from ._threaded.client import Client
from ._threaded.files import Mirror, Watch
from ._threaded.sessions import Lock, Session
from ._threaded.shards import Ownership, Preparation, Shard, ShardTable, Worker
from ._traffic import Traffic, TrafficRow
from ._transaction import Transaction

__all__ = [
    "AlreadyHeldError",
    "Change",
    "Client",
    "Credentials",
    "DirectoryEntry",
    "Event",
    "FailedPreconditionError",
    "Fence",
    "File",
    "FileInfo",
    "Grant",
    "Group",
    "GroupInfo",
    "GroupSettings",
    "HistoryCompactedError",
    "InvalidArgumentError",
    "Listing",
    "Lock",
    "LockClaim",
    "LockHeldError",
    "LockState",
    "LockcellError",
    "Mirror",
    "NotFoundError",
    "OutcomeUnknownError",
    "Ownership",
    "PermissionDeniedError",
    "Point",
    "Preparation",
    "Quota",
    "QuotaExceededError",
    "RejectedError",
    "RequestIdReusedError",
    "Reversion",
    "RevisionMismatchError",
    "Session",
    "SessionExpiredError",
    "SessionState",
    "Shard",
    "ShardNotServedError",
    "ShardOwner",
    "ShardTable",
    "Snapshot",
    "StaleSequencerError",
    "TooLargeError",
    "Traffic",
    "TrafficRow",
    "Transaction",
    "UnauthenticatedError",
    "UnavailableError",
    "UnservedShard",
    "Version",
    "Watch",
    "Worker",
    "WorkerInfo",
]

"""Client for lockcell, a replicated lock and small-file service. Start with Client."""

from ._client import Client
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
from ._lease import SessionState
from ._mirror import Mirror
from ._models import DirectoryEntry, Event, Fence, File, FileInfo, Grant, Listing, LockClaim, LockState
from ._preparation import Preparation
from ._quotas import Quota
from ._session import Lock, Session
from ._shard import Shard
from ._shard_table import ShardTable
from ._snapshot import Snapshot
from ._traffic import Traffic, TrafficRow
from ._transaction import Transaction
from ._watch import Watch
from ._worker import Worker

__all__ = [
    "AlreadyHeldError",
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
    "PermissionDeniedError",
    "Preparation",
    "Quota",
    "QuotaExceededError",
    "RejectedError",
    "RequestIdReusedError",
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
    "Watch",
    "Worker",
    "WorkerInfo",
]

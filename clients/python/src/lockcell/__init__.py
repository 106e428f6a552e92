"""Client for lockcell, a replicated lock and small-file service. Start with Client."""

from ._client import Client
from ._errors import (
    AlreadyHeldError,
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
    StaleSequencerError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
)
from ._lease import SessionState
from ._mirror import Mirror
from ._models import DirectoryEntry, Event, Fence, File, FileInfo, Grant, Listing, LockClaim, LockState
from ._session import Lock, Session
from ._snapshot import Snapshot
from ._transaction import Transaction
from ._watch import Watch

__all__ = [
    "AlreadyHeldError",
    "Client",
    "DirectoryEntry",
    "Event",
    "Fence",
    "File",
    "FileInfo",
    "Grant",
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
    "QuotaExceededError",
    "RejectedError",
    "RequestIdReusedError",
    "RevisionMismatchError",
    "Session",
    "SessionExpiredError",
    "SessionState",
    "Snapshot",
    "StaleSequencerError",
    "TooLargeError",
    "Transaction",
    "UnauthenticatedError",
    "UnavailableError",
    "Watch",
]

"""Exceptions. Each is exactly one of RejectedError, UnavailableError and OutcomeUnknownError."""

from typing import Any


class LockcellError(Exception):
    """Base class. `code` is the error code of the HTTP API."""

    code = "unknown"


class UnavailableError(LockcellError):
    """No replica could serve the request before the timeout. It had no effect."""

    code = "unavailable"


class CellReplacedError(UnavailableError):
    """A restored cell has replaced the one in which the call began. New calls use the restored cell."""


class OutcomeUnknownError(LockcellError):
    """The request may have taken effect, or may still. Retry it only with the same `request_id`.

    If `is_final` is true, the cell no longer has the result and will execute no further copy.
    """

    code = "outcome_unknown"
    request_id: str | None = None
    is_final = False


class RejectedError(LockcellError):
    """The cell refused the request. It had no effect."""


class InvalidArgumentError(RejectedError):
    """A path or another argument is invalid."""

    code = "invalid_argument"


class TooLargeError(RejectedError):
    """A file, value or transaction exceeds its size limit."""

    code = "too_large"


class NotFoundError(RejectedError):
    """The file or shard group does not exist."""

    code = "not_found"


class RevisionMismatchError(RejectedError):
    """A condition on the revision or the existence of a file does not hold."""

    code = "revision_mismatch"


class StaleSequencerError(RejectedError):
    """The sequencer is not a current grant of its lock."""

    code = "stale_sequencer"


class FailedPreconditionError(RejectedError):
    """The state of the cell does not permit the request, such as the deletion of a group with workers."""

    code = "failed_precondition"


class LockHeldError(RejectedError):
    """The lock was not granted before the timeout."""

    code = "lock_held"


class AlreadyHeldError(RejectedError):
    """The session already holds or awaits the lock. Locks are not reentrant."""

    code = "already_held"


class SessionExpiredError(RejectedError):
    """The session has ended, and its locks are lost."""

    code = "session_expired"


class RequestIdReusedError(RejectedError):
    """The `request_id` was used for a different request."""

    code = "request_id_reused"


class HistoryCompactedError(RejectedError):
    """A point of the past, or the events after a watch's revision, are no longer retained.

    `oldest_revision` is the lowest revision that the call accepts. It is None if the call failed for another
    reason than the age of its revision.
    """

    code = "history_compacted"
    oldest_revision: int | None = None


class UnauthenticatedError(RejectedError):
    """The client or a replica did not accept the other's certificate."""

    code = "unauthenticated"


class PermissionDeniedError(RejectedError):
    """No access rule permits the request."""

    code = "permission_denied"


class QuotaExceededError(RejectedError):
    """The cell is over a quota. Deletes, releases and renewals still work."""

    code = "quota_exceeded"


_ERROR_TYPES: dict[str, type[LockcellError]] = {
    **{error_type.code: error_type for error_type in RejectedError.__subclasses__()},
    "unavailable": UnavailableError,
    "overloaded": UnavailableError,
    "outcome_unknown": OutcomeUnknownError,
}


def create_unknown_outcome(message: str, request_id: str | None) -> OutcomeUnknownError:
    error = OutcomeUnknownError(message)
    error.request_id = request_id
    return error


def parse_error(body: dict[str, Any]) -> LockcellError:
    """Return the exception for an error body of the HTTP API."""
    error = _ERROR_TYPES.get(body["code"], RejectedError)(body["message"])
    error.code = body["code"]
    if isinstance(error, HistoryCompactedError) and "oldest_revision" in body:
        error.oldest_revision = int(body["oldest_revision"])
    return error


class ShardNotServedError(Exception):
    """Tells ShardTable.route() that a worker has not executed a request, so that it can be sent again."""

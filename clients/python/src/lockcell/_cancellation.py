"""The outcome of a write whose task was cancelled.

It is an attribute of the CancelledError and not a subclass, which asyncio.timeout() would not recognize.
"""

import asyncio
from collections.abc import Callable

from ._errors import OutcomeUnknownError, UnavailableError, create_unknown_outcome

_ATTRIBUTE_NAME = "_lockcell_write"


def attach_write_error(
    cancellation: asyncio.CancelledError,
    *,
    may_take_effect: bool,
    claim_request_id: Callable[[], str | None] = lambda: None,
) -> None:
    """The first call for `cancellation` takes precedence. get_write_error() calls `claim_request_id`."""
    vars(cancellation).setdefault(_ATTRIBUTE_NAME, (may_take_effect, claim_request_id))


def get_write_error(error: asyncio.CancelledError | TimeoutError) -> UnavailableError | OutcomeUnknownError:
    """Return the outcome of the write that has raised `error`, directly or through a timeout of asyncio.

    After UnavailableError the write has had no effect, and will have none. After OutcomeUnknownError the
    client sends no further copy, but one that it has sent may have taken effect, or may still. Repeat the
    call with `request_id` to learn its result. That is None if `error` does not stem from a write.

    Catch `error` around one write. That of asyncio.gather() describes only one of its writes.
    """
    cancellation = error.__cause__ if isinstance(error, TimeoutError) else error
    if not hasattr(cancellation, _ATTRIBUTE_NAME):
        return OutcomeUnknownError(f"{error!r} does not stem from a write, so it has no outcome of one")
    may_take_effect, claim_request_id = getattr(cancellation, _ATTRIBUTE_NAME)
    if not may_take_effect:
        return UnavailableError("the write was cancelled, and had no effect")
    return create_unknown_outcome(
        "the write was cancelled, and may have taken effect or may still", claim_request_id()
    )

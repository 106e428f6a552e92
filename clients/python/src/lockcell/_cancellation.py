"""The outcome of a write whose task was cancelled.

It is an attribute of the CancelledError and not a subclass, which asyncio.timeout() would not recognize.
"""

import asyncio
from collections.abc import Callable

from ._errors import OutcomeUnknownError, UnavailableError

_ATTRIBUTE_NAME = "_lockcell_create_write_error"

_ErrorFactory = Callable[[], UnavailableError | OutcomeUnknownError]


def attach_write_error(cancellation: asyncio.CancelledError, create_error: _ErrorFactory) -> None:
    """The first call for `cancellation` takes precedence."""
    vars(cancellation).setdefault(_ATTRIBUTE_NAME, create_error)


def get_write_error(error: asyncio.CancelledError | TimeoutError) -> UnavailableError | OutcomeUnknownError:
    """Return the outcome of the write that has raised `error`, directly or through a timeout of asyncio.

    After UnavailableError the write has had no effect, and will have none. After OutcomeUnknownError the
    client sends no further copy, but one that it has sent may have taken effect, or may still. Repeat the
    call with `request_id` to learn its result. That is None if `error` does not stem from a write.

    Catch `error` around one write. That of asyncio.gather() describes only one of its writes.
    """
    cancellation = error.__cause__ if isinstance(error, TimeoutError) else error
    create_error: _ErrorFactory | None = getattr(cancellation, _ATTRIBUTE_NAME, None)
    if create_error is None:
        return OutcomeUnknownError(f"{error!r} does not stem from a write, so it has no outcome of one")
    return create_error()

"""File mutations, and the internal sessions that number them."""

import asyncio
import re
import uuid
from collections import deque

from ._cancellation import attach_write_error
from ._clock import read_clock
from ._errors import (
    OutcomeUnknownError,
    PermissionDeniedError,
    QuotaExceededError,
    SessionExpiredError,
    UnauthenticatedError,
    UnavailableError,
    create_unknown_outcome,
)
from ._lease import Lease, SessionState
from ._request_ids import KeyedId, NumberedId, RequestNumbers
from ._transport import Copies, Request, Response, Transport

# An internal session holds no lock, so it has the longest lease: its results outlast a partition.
_LEASE_SECONDS = 60.0
# An internal session is renewed for this long after its last use.
_IDLE_TIMEOUT_SECONDS = 600.0
# The result of a cancelled write is kept while this many further writes start. It is then dropped, unless the
# caller has asked for its request ID. Cancellations can be frequent, and must not each cost a new session.
_CANCELLED_RESULT_WRITE_COUNT = 1024

# OutcomeUnknownError.request_id of a numbered request: the session ID, the number and the secret.
_NUMBERED_ID_FORMAT = "lockcell-session:{}:{}:{}"
_NUMBERED_ID_PATTERN = re.compile(_NUMBERED_ID_FORMAT.format(r"(\d+)", r"(\d+)", r"(\w+)"))


class Writer:
    """Sends each file mutation under a request ID. Safe for concurrent use.

    A request with an unknown outcome is never acknowledged, so that the caller can repeat it. That would
    keep every later result of its session too, so later requests use a new session.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._creation_lock = transport.runtime.create_lock()
        # A write that queues here has no ID yet, and delays no read.
        self._limiter = transport.runtime.create_request_limiter()
        self._write_count = 0
        # The IDs of cancelled writes, each with the _write_count until which its result is kept.
        self._cancelled_ids: deque[tuple[int, NumberedId]] = deque()
        self._lease: Lease | None = None

    async def send(self, request: Request, request_id: str | None) -> Response:
        try:
            if request_id is None:
                deadline, cell_id = read_clock() + self._transport.timeout, self._transport.cell_id
                return await self._limiter.run(
                    lambda: self._send_new(request, cell_id, deadline), self._transport.timeout
                )
            return await self._send_repeatable(request, request_id)
        except asyncio.CancelledError as cancellation:
            # This applies unless an inner handler has found that a copy may have been executed.
            attach_write_error(cancellation, may_take_effect=False)
            raise

    async def _send_repeatable(self, request: Request, request_id: str) -> Response:
        try:
            request = request._replace(cell_id=self._transport.cell_id)
            return await self._send_with_id(request, request_id)
        except (UnavailableError, UnauthenticatedError) as error:
            if isinstance(error, UnauthenticatedError) and not self._transport.uses_tls:
                raise  # A cell with TLS has executed no request of a client without a certificate.
            # Unlike a rejection by the cell, these errors precede the lookup of the stored result.
            message = f"an earlier call with this request_id may have taken effect: {error}"
            raise create_unknown_outcome(message, request_id) from error

    async def _send_with_id(self, request: Request, request_id: str) -> Response:
        try:
            if match := _NUMBERED_ID_PATTERN.fullmatch(request_id):
                numbers = RequestNumbers(int(match[1]), match[3])
                return await self._repeat_numbered(request, NumberedId(numbers, int(match[2])))
            return await self._transport.send(request._replace(request_id=KeyedId(request_id)))
        except OutcomeUnknownError as error:
            error.request_id = request_id
            raise
        except asyncio.CancelledError as cancellation:
            attach_write_error(cancellation, may_take_effect=True, claim_request_id=lambda: request_id)
            raise

    async def close(self) -> None:
        lease = self._lease
        if lease and not lease.numbers.has_retained_results():
            await lease.close(self._transport.attempt_timeout)

    def stop_renewals(self) -> None:
        """Let the session expire. This takes no lock, so the garbage collector may call it."""
        if lease := self._lease:
            lease.renew_until = 0

    async def _send_new(self, request: Request, cell_id: str | None, deadline: float) -> Response:
        self._transport.check_not_inherited()
        self._write_count += 1
        while self._cancelled_ids and self._cancelled_ids[0][0] < self._write_count:
            _, cancelled_id = self._cancelled_ids.popleft()
            if not cancelled_id.numbers.acknowledge(cancelled_id):
                self._stop_using_session(cancelled_id.numbers)
        while True:
            try:
                lease = await self._get_lease(deadline)
            except (QuotaExceededError, PermissionDeniedError, RuntimeError):
                # Deletes must work in a cell that refuses new sessions, and writes in an atexit
                # function, which cannot start the renewal thread.
                return await self._send_with_id(request._replace(cell_id=cell_id), uuid.uuid4().hex)
            cell_id = cell_id or lease.cell_id
            if response := await self._send_in_session(request, lease, Copies(cell_id=cell_id), deadline):
                return response
            lease.end(SessionState.EXPIRED)

    async def _get_lease(self, deadline: float) -> Lease:
        """Return a SAFE lease. In jeopardy, the session's expiry could make the outcome unknown."""

        async def create_lease() -> Lease:
            lease = self._get_safe_lease()
            if lease is None:
                lease = await Lease.create(self._transport, "", _LEASE_SECONDS, deadline - read_clock())
                self._lease = lease
            return lease

        lease = self._get_safe_lease()
        if lease is None:
            lease = await self._creation_lock.run(create_lease, deadline - read_clock())
        lease.renew_until = deadline + _IDLE_TIMEOUT_SECONDS
        return lease

    def _get_safe_lease(self) -> Lease | None:
        lease = self._lease
        return lease if lease and lease.get_state() is SessionState.SAFE else None

    async def _send_in_session(
        self, request: Request, lease: Lease, copies: Copies, deadline: float
    ) -> Response | None:
        request_id, is_unknown = lease.numbers.allocate_id(), False
        try:
            return await self._send_numbered(request, request_id, copies, deadline)
        except OutcomeUnknownError as error:
            is_unknown = True
            error.request_id = _retain_result(request_id)
            self._stop_using_session(lease.numbers)
            raise
        except asyncio.CancelledError as cancellation:
            is_unknown = copies.is_in_doubt
            if is_unknown:
                self._cancelled_ids.append((self._write_count + _CANCELLED_RESULT_WRITE_COUNT, request_id))
                attach_write_error(
                    cancellation,
                    may_take_effect=True,
                    claim_request_id=lambda: _retain_result(request_id),
                )
            raise
        finally:
            if not is_unknown:
                lease.numbers.acknowledge(request_id)

    def _stop_using_session(self, numbers: RequestNumbers) -> None:
        lease = self._lease
        if lease and lease.numbers is numbers:
            self._lease = None

    async def _repeat_numbered(self, request: Request, request_id: NumberedId) -> Response:
        deadline = read_clock() + self._transport.timeout
        response = await self._send_numbered(request, request_id, Copies(is_in_doubt=True), deadline)
        assert response, "a request in doubt has a response or an unknown outcome"
        return response

    async def _send_numbered(
        self, request: Request, request_id: NumberedId, copies: Copies, deadline: float
    ) -> Response | None:
        """Return None if the session of `request_id` has ended and no copy was executed."""
        request = request._replace(request_id=request_id)
        # The error can also refer to the owner of an ephemeral file. It is then the stored result of the
        # request, so the second send is deduplicated.
        for _ in range(2):
            try:
                return await self._transport.send(request, deadline - read_clock(), copies)
            except SessionExpiredError:
                if copies.is_deduplicated:
                    raise
        if not copies.is_in_doubt:
            return None
        error = OutcomeUnknownError(
            f"the request may have taken effect, and session {request_id.numbers.session_id}, "
            "which had its result, has ended; read the files to learn the outcome"
        )
        error.is_final = True
        raise error


def _retain_result(request_id: NumberedId) -> str:
    """Return the request ID with which the caller can repeat the request."""
    numbers = request_id.numbers
    numbers.retain_result(request_id)
    return _NUMBERED_ID_FORMAT.format(numbers.session_id, request_id.number, numbers.secret)

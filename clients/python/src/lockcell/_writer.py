"""File mutations, and the internal sessions that number them."""

import dataclasses
import re
import uuid

from ._clock import read_clock
from ._errors import (
    OutcomeUnknownError,
    PermissionDeniedError,
    QuotaExceededError,
    SessionExpiredError,
    UnauthenticatedError,
    UnavailableError,
)
from ._lease import Lease, SessionState
from ._mutexes import create_mutex
from ._request_ids import KeyedId, NumberedId, RequestNumbers
from ._transport import Copies, Request, Response, Transport
from ._waiting import wait_in_slices

# An internal session holds no lock, so it has the longest lease: its results outlast a partition.
_LEASE_SECONDS = 60.0
# An internal session is renewed for this long after its last use.
_IDLE_TIMEOUT_SECONDS = 600.0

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
        self._creation_mutex = create_mutex()
        self._lease: Lease | None = None

    def send(self, request: Request, request_id: str | None) -> Response:
        request = dataclasses.replace(request, cell_id=self._transport.cell_id)
        if request_id is None:
            return self._send_new(request)
        try:
            return self._send_with_id(request, request_id)
        except (UnavailableError, UnauthenticatedError) as error:
            if isinstance(error, UnauthenticatedError) and not self._transport.uses_tls:
                raise  # A cell with TLS has executed no request of a client without a certificate.
            # Unlike a rejection by the cell, these errors precede the lookup of the stored result.
            unknown = OutcomeUnknownError(
                f"an earlier call with this request_id may have taken effect: {error}"
            )
            unknown.request_id = request_id
            raise unknown from error

    def _send_with_id(self, request: Request, request_id: str) -> Response:
        try:
            if match := _NUMBERED_ID_PATTERN.fullmatch(request_id):
                numbers = RequestNumbers(int(match[1]), match[3])
                return self._repeat_numbered(request, NumberedId(numbers, int(match[2])))
            return self._transport.send(dataclasses.replace(request, request_id=KeyedId(request_id)))
        except OutcomeUnknownError as error:
            error.request_id = request_id
            raise

    def close(self) -> None:
        if lease := self._lease:
            lease.close(self._transport.attempt_timeout)

    def stop_renewals(self) -> None:
        """Let the session expire. This takes no lock, so the garbage collector may call it."""
        if lease := self._lease:
            lease.renew_until = 0

    def _send_new(self, request: Request) -> Response:
        self._transport.check_not_inherited()
        deadline = read_clock() + self._transport.timeout
        while True:
            try:
                lease = self._get_lease(deadline)
            except (QuotaExceededError, PermissionDeniedError, RuntimeError):
                # Deletes must work in a cell that refuses new sessions, and writes in an atexit
                # function, which cannot start the renewal thread.
                return self._send_with_id(request, uuid.uuid4().hex)
            request = dataclasses.replace(request, cell_id=request.cell_id or lease.cell_id)
            if response := self._send_in_session(request, lease, deadline):
                return response
            lease.end(SessionState.EXPIRED)

    def _get_lease(self, deadline: float) -> Lease:
        """Return a SAFE lease. In jeopardy, the session's expiry could make the outcome unknown."""
        try:
            if not wait_in_slices(
                lambda seconds: self._creation_mutex.acquire(timeout=seconds), deadline - read_clock()
            ):
                raise UnavailableError("no replica created a session for request IDs before the timeout")
            lease = self._lease
            if lease is None or lease.get_state() is not SessionState.SAFE:
                lease = self._lease = Lease(self._transport, "", _LEASE_SECONDS, deadline - read_clock())
            lease.renew_until = deadline + _IDLE_TIMEOUT_SECONDS
            return lease
        finally:
            try:  # noqa: SIM105 - A KeyboardInterrupt in contextlib.suppress would skip the release.
                self._creation_mutex.release()
            except RuntimeError:
                pass  # The wait has timed out or was interrupted.

    def _send_in_session(self, request: Request, lease: Lease, deadline: float) -> Response | None:
        numbers = lease.numbers
        request_id, is_unknown = numbers.allocate_id(), False
        try:
            return self._send_numbered(request, request_id, Copies(), deadline)
        except OutcomeUnknownError as error:
            is_unknown = True
            numbers.retain_result(request_id)
            if self._lease is lease:
                self._lease = None
            error.request_id = _NUMBERED_ID_FORMAT.format(
                numbers.session_id, request_id.number, numbers.secret
            )
            raise
        finally:
            if not is_unknown:
                numbers.acknowledge(request_id)

    def _repeat_numbered(self, request: Request, request_id: NumberedId) -> Response:
        deadline = read_clock() + self._transport.timeout
        response = self._send_numbered(request, request_id, Copies(is_in_doubt=True), deadline)
        assert response, "a request in doubt has a response or an unknown outcome"
        return response

    def _send_numbered(
        self, request: Request, request_id: NumberedId, copies: Copies, deadline: float
    ) -> Response | None:
        """Return None if the session of `request_id` has ended and no copy was executed."""
        request = dataclasses.replace(request, request_id=request_id)
        # The error can also refer to the owner of an ephemeral file. It is then the stored result of the
        # request, so the second send is deduplicated.
        for _ in range(2):
            try:
                return self._transport.send(request, deadline - read_clock(), copies)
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

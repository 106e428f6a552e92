"""Retries and endpoint failover.

A signal handler can call close() between any two bytecodes of the main thread. Every mutex in this package
is therefore from create_mutex() or acquired without blocking, and close() releases those of the interrupted
code while it waits for workers.
"""

import itertools
import json
import os
import random
import re
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import NamedTuple, TypeVar
from urllib.parse import quote, urlencode

from ._backoff import MAX_BACKOFF_SECONDS, MIN_BACKOFF_SECONDS, SharedBackoff
from ._clock import read_clock
from ._discovery import Discovery
from ._endpoint import ConnectionOptions, Endpoint
from ._errors import (
    CellReplacedError,
    InvalidArgumentError,
    LockcellError,
    OutcomeUnknownError,
    PermissionDeniedError,
    QuotaExceededError,
    RejectedError,
    SessionExpiredError,
    TooLargeError,
    UnauthenticatedError,
    UnavailableError,
    parse_error,
)
from ._http import ProtocolError
from ._local_user import OtherUserError
from ._models import Json
from ._mutexes import create_mutex
from ._request_ids import KeyedId, NumberedId
from ._runtime import Event

_MIN_ATTEMPT_TIMEOUT_SECONDS = 0.05
# A client returns to a stopped replica, or each restart would leave the fleet on fewer replicas.
_RETURN_DELAY_RANGE_SECONDS = (1.0, 3.0)
# A client that makes requests or has a watch asks for the members after these mean delays.
_FIRST_DISCOVERY_DELAY_SECONDS = 1.0
_DISCOVERY_INTERVAL_SECONDS = 20.0
# No failover lasts this long. After it, every second attempt looks for a promoted standby member.
_PROMOTION_SEARCH_DELAY_SECONDS = 3.0

# A replica of another cell executes no request with this header, and answers with its own ID in it.
_CELL_ID_HEADER = "lockcell-cell-id"

_PLAIN_PATH_PATTERN = re.compile(r"[\w./-]*", re.ASCII)
_SUCCESS_STATUSES = frozenset([HTTPStatus.OK, HTTPStatus.NO_CONTENT])

RETRYABLE_ERRORS = (OSError, ProtocolError, UnavailableError, OutcomeUnknownError)
# These can precede deduplication, so another copy of the request may have had a different result.
SINGLE_COPY_ERRORS = (UnavailableError, UnauthenticatedError, PermissionDeniedError, QuotaExceededError)

_Result = TypeVar("_Result")


class Request(NamedTuple):
    method: str
    target: str
    body: bytes | Json | None = None
    headers: Mapping[str, str] = {}
    # Reads have none, nor do the creation, renewal and close of a session, which are idempotent.
    request_id: KeyedId | NumberedId | None = None
    # Until this time the request may wait for a lock. Each copy sends the remainder as wait_ms.
    wait_deadline: float | None = None
    # A healthy replica may take this many seconds to answer, which no timeout counts.
    response_delay: float = 0.0
    # The only cell that may execute the request. Without it, a request with an ID is bound to the cell of its
    # first copy, and any other follows the client to a restored cell.
    cell_id: str | None = None
    is_renewal: bool = False
    # It concerns a lock or a shard, and waits behind no request for a file.
    is_session_request: bool = False


@dataclass(slots=True)
class Response:
    # The names and values are in lower case.
    headers: Mapping[str, str]
    body: bytes
    # The time before the copy that was answered was sent.
    sent_at: float
    cell_id: str | None

    def parse_json(self) -> Json:
        body: Json = json.loads(self.body.decode())
        return body


@dataclass(slots=True)
class Copies:
    """What is known about all copies of one request."""

    # A copy has ended without proof that it had no effect.
    is_in_doubt: bool = False
    # The last response was the stored result of the request.
    is_deduplicated: bool = False
    # The cell of the first copy, if the request has an ID.
    cell_id: str | None = None


def build_target(route: str, path: str, /, **parameters: str | int | None) -> str:
    """Return the URL of the file or lock at `path`, without the parameters that are None."""
    if not path.startswith("/"):
        raise InvalidArgumentError(f"path {path!r} does not start with a slash")
    target = f"/v1/{route}{path if _PLAIN_PATH_PATTERN.fullmatch(path) else quote(path)}"
    query = parameters and {name: value for name, value in parameters.items() if value is not None}
    return f"{target}?{urlencode(query)}" if query else target


def encode_cell_id(cell_id: str | None) -> dict[str, str]:
    return {_CELL_ID_HEADER: cell_id} if cell_id else {}


def check_status(status: int, body: bytes) -> None:
    """Raise the error in a response, if any."""
    if status in _SUCCESS_STATUSES:
        return
    try:
        error = parse_error(json.loads(body))
    except (ValueError, KeyError, TypeError):
        if status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
            raise TooLargeError("a proxy refused the request body with HTTP status 413") from None
        # A proxy's error page does not say whether the replica executed the request.
        raise ProtocolError(f"HTTP status {status}: {body[:200]!r}") from None
    raise error


class Transport:
    """Sends all requests to one replica, and moves to the next when it fails. Safe for concurrent use."""

    def __init__(
        self,
        addresses: Sequence[str],
        options: ConnectionOptions,
        timeout: float,
        attempt_timeout: float,
        uses_discovery: bool = False,
        zone: str = "",
    ) -> None:
        if not addresses:
            raise ValueError("endpoints is empty")
        if timeout <= 0 or attempt_timeout <= 0:
            raise ValueError(f"timeout ({timeout}) and attempt_timeout ({attempt_timeout}) must be positive")
        if not zone.isprintable():
            raise ValueError(f"zone {zone!r} contains a character that is not printable")
        self.runtime = runtime = options.runtime
        self.timeout = timeout
        self.attempt_timeout = attempt_timeout
        self._discovery = Discovery(addresses, options, zone)
        self.uses_tls = options.get_ssl_context is not None
        self._get_last_reload_error = options.get_last_reload_error
        self._uses_discovery = uses_discovery
        self._discovery_run: object | None = None
        self._schedule_discovery(_FIRST_DISCOVERY_DELAY_SECONDS)
        self._endpoints = list(self._discovery.configured)
        random.shuffle(self._endpoints)
        # A replica that closed or refused a connection, and the time from which it is used again.
        self._pending_return: tuple[Endpoint, float] | None = None
        # The time of the first failure since a replica has answered.
        self._unserved_since: float | None = None
        self._mutex = create_mutex()
        self._shared_backoff = SharedBackoff(runtime)
        self._request_limiter = runtime.create_request_limiter()
        self._session_request_limiter = runtime.create_request_limiter()
        self._closed = Event(runtime)
        self._process_id = os.getpid()

    @property
    def cell_id(self) -> str | None:
        """The client's cell, once a replica has answered."""
        return self._discovery.cell_id

    @property
    def is_closed(self) -> bool:
        return self._closed.is_set()

    @property
    def is_inherited(self) -> bool:
        """Whether this process is a fork of the creator, whose sockets and sessions it must not use."""
        return os.getpid() != self._process_id

    def check_not_inherited(self) -> None:
        if self.is_inherited:
            raise RejectedError(f"this client belongs to process {self._process_id}; create one after a fork")

    def close(self) -> None:
        self._closed.set()
        self._shared_backoff.reset()
        for endpoint in self._endpoints:
            endpoint.close()

    async def send(
        self, request: Request, timeout: float | None = None, copies: Copies | None = None
    ) -> Response:
        """Send copies of `request` until one is answered or `timeout` has passed."""
        copies = copies or Copies()
        deadline = max(read_clock(), request.wait_deadline or 0) + (
            self.timeout if timeout is None else timeout
        )

        async def send_copy(endpoint: Endpoint, attempt_timeout: float) -> Response:
            return await _send_copy(self._discovery, request, copies, endpoint, attempt_timeout)

        try:
            if request.is_renewal or request.wait_deadline or request.response_delay:
                return await self.retry(send_copy, deadline)
            limiter = self._session_request_limiter if request.is_session_request else self._request_limiter
            return await limiter.run(lambda: self.retry(send_copy, deadline), deadline - read_clock())
        except SINGLE_COPY_ERRORS as error:
            if request.request_id is None or not copies.is_in_doubt or copies.is_deduplicated:
                raise
            raise OutcomeUnknownError(f"the request may have taken effect: {error}") from error

    async def read_json(self, target: str) -> Json:
        return (await self.send(Request("GET", target))).parse_json()

    async def read_pages(
        self,
        route: str,
        path: str,
        pinned_fields: Mapping[str, str] | None = None,
        /,
        **parameters: str | int | None,
    ) -> AsyncIterator[Json]:
        """Yield each page of a listing. There is at least one.

        `pinned_fields` maps parameters to the fields of a page from which the next request takes them.
        """
        page_token = None
        while page_token != "":
            target = build_target(route, path, **parameters, page_token=page_token)
            page = await self.read_json(target)
            yield page
            page_token = page["next_page_token"]
            parameters |= {name: page[field] for name, field in (pinned_fields or {}).items()}

    async def retry(
        self, attempt: Callable[[Endpoint, float], Awaitable[_Result]], deadline: float
    ) -> _Result:
        """Call `attempt` with one endpoint after another, with a backoff after each full round.

        Each retry also waits for the shared backoff, unless the connection was refused.
        """
        self.check_not_inherited()
        self.runtime.check_caller()
        backoff = MIN_BACKOFF_SECONDS
        description = "no attempt was made"
        while True:
            errors: list[Exception] = []
            earlier_reload_error, reload_problem = self._get_last_reload_error(), ""
            for _ in self._endpoints:
                remaining = deadline - read_clock()
                if self.is_closed:
                    raise UnavailableError("the client is closed")
                if remaining <= 0:
                    raise UnavailableError(f"no replica served the request before the timeout: {description}")
                endpoint = self.get_current_endpoint()
                timeout = min(self.attempt_timeout, max(remaining, _MIN_ATTEMPT_TIMEOUT_SECONDS))
                try:
                    result = await attempt(endpoint, timeout)
                except CellReplacedError:
                    raise
                except RETRYABLE_ERRORS as error:
                    reload_problem = self._describe_reload_problem(earlier_reload_error)
                    description = f"{endpoint.address}: {error}{reload_problem}"
                    errors.append(error)
                    self.report_failure(endpoint, error)
                    if not (self.is_closed or _is_connection_refused(error)):
                        await self._shared_backoff.wait_for_retry(deadline)
                except LockcellError:
                    self._record_answer()
                    raise
                else:
                    self._record_answer()
                    self._maybe_start_discovery()
                    self._maybe_leave_slow_endpoint(endpoint)
                    return result
            _check_for_rejection(errors, description, reload_problem)
            self._maybe_start_discovery()  # Voters without room still list the gateway-only members.
            await self._closed.wait(min(random.uniform(backoff / 2, backoff), deadline - read_clock()))
            backoff = min(2 * backoff, MAX_BACKOFF_SECONDS)

    def _record_answer(self) -> None:
        self._unserved_since = None
        self._shared_backoff.reset()

    def _describe_reload_problem(self, earlier_error: OSError | None) -> str:
        """Return "" unless a reload of the TLS files has failed after `earlier_error`."""
        error = self._get_last_reload_error()
        return "" if error is earlier_error else f"; the previous TLS files were used: {error}"

    def _schedule_discovery(self, mean_delay: float) -> None:
        self._next_discovery_at = read_clock() + mean_delay * random.uniform(0.5, 1.5)

    def _maybe_start_discovery(self) -> None:
        """It runs in the background, so that no call waits for a member that this client cannot reach."""
        if self._uses_discovery and self._discovery_run is None:
            run = object()
            try:
                self._discovery_run = run
                self.runtime.spawn("lockcell-discovery", lambda: self._run_discovery(run))
            except BaseException as error:
                self._discovery_run = None
                if not isinstance(error, RuntimeError):  # The process is at its thread limit, or is exiting.
                    raise

    async def _run_discovery(self, run: object) -> None:
        """Update the endpoints when that is due, and repeat it while a watch or a lock wait is open."""
        try:
            while not await self._closed.wait(self._next_discovery_at - read_clock()):
                if self._discovery_run is not run:
                    return  # Two calls have each started a run.
                self._schedule_discovery(_DISCOVERY_INTERVAL_SECONDS)
                await self._update_endpoints()
                if not any(endpoint.has_waits() for endpoint in self._endpoints):
                    return
        finally:
            if self._discovery_run is run:
                self._discovery_run = None

    async def _update_endpoints(self) -> None:
        preferred, others = await self._discovery.select_members(self._endpoints, self.attempt_timeout)
        with self._mutex:
            previous = self._endpoints
            self._endpoints = preferred + [
                other for other in dict.fromkeys(previous + others) if other in others
            ]
            current = self._endpoints
            if preferred:
                self._pending_return = None
        for endpoint in {*previous, *current} - {current[0]}:
            if preferred or endpoint not in current:
                endpoint.disconnect()
            else:
                endpoint.close_idle_connections()
        if self.is_closed:
            self.close()

    def _maybe_leave_slow_endpoint(self, slow: Endpoint) -> None:
        """Make `slow` the second choice for a while if it sheds this client, and that choice is better."""
        if not slow.is_shedding:
            return
        with self._mutex:
            first, *others = self._endpoints
            if first is slow and others and self._discovery.may_relieve(slow, others[0]):
                self._endpoints = [others[0], slow, *others[1:]]
                self._pending_return = (
                    slow,
                    read_clock() + _DISCOVERY_INTERVAL_SECONDS * random.uniform(0.5, 1.5),
                )

    def get_current_endpoint(self) -> Endpoint:
        if not self._endpoints[0].has_idle_connection():
            # After an outage, a member that has answered on an open connection needs no handshake.
            recovered = next((other for other in self._endpoints if other.recover_connections()), None)
            with self._mutex:
                self._endpoints = sorted(self._endpoints, key=lambda other: other is not recovered)
        if self._pending_return is None:
            return self._endpoints[0]
        with self._mutex:
            if pending_return := self._pending_return:
                endpoint, return_at = pending_return
                if read_clock() >= return_at:
                    self._pending_return = None
                    self._endpoints = sorted(self._endpoints, key=lambda other: other is not endpoint)
            return self._endpoints[0]

    def select_renewal_endpoint(self) -> Endpoint | None:
        """Leave the endpoints that hold a renewal, and return the current one. Return None if all do."""
        self.get_current_endpoint()  # It prefers an endpoint whose late response has arrived.
        endpoints = self._endpoints
        holders = list(itertools.takewhile(Endpoint.holds_renewal, endpoints))
        if holders == endpoints:
            return None
        for holder in holders:
            self.demote_endpoint(holder)
        return self._endpoints[0]

    def demote_endpoint(self, endpoint: Endpoint) -> None:
        """Make `endpoint` the last choice."""
        with self._mutex:
            self._endpoints = [*(other for other in self._endpoints if other is not endpoint), endpoint]
            self._prefer_role(is_standby_member=False)

    def _prefer_role(self, is_standby_member: bool) -> None:
        self._endpoints = sorted(
            self._endpoints, key=lambda other: other.is_standby_member != is_standby_member
        )

    def report_failure(self, endpoint: Endpoint, error: Exception) -> None:
        with self._mutex:
            is_stopped = (
                isinstance(error, ConnectionError | ssl.SSLEOFError) and not endpoint.is_standby_member
            )
            if is_stopped and endpoint is self._endpoints[0] and not self._pending_return:
                self._pending_return = (endpoint, read_clock() + random.uniform(*_RETURN_DELAY_RANGE_SECONDS))
            self.demote_endpoint(endpoint)
            self._unserved_since = unserved_since = self._unserved_since or read_clock()
            is_overdue = read_clock() - unserved_since > _PROMOTION_SEARCH_DELAY_SECONDS
            self._prefer_role(is_standby_member=is_overdue and not endpoint.is_standby_member)
        if isinstance(error, OSError | ProtocolError):
            endpoint.close_idle_connections()
        if isinstance(error, TimeoutError):
            endpoint.interrupt_waits()


async def _send_copy(
    discovery: Discovery, request: Request, copies: Copies, endpoint: Endpoint, timeout: float
) -> Response:
    was_in_doubt, sent_at = copies.is_in_doubt, read_clock()
    target, wait_ms = request.target, 0
    if request.wait_deadline is not None:
        wait_ms = max(1, round((request.wait_deadline - sent_at) * 1000))
        target += f"&wait_ms={wait_ms}"
    headers, body = _encode_request(request)
    try:
        wait = wait_ms / 1000 + request.response_delay
        with await endpoint.borrow_connection(timeout, wait, request.is_renewal) as connection:
            cell_id = _bind_to_cell(request, copies, discovery.cell_id)
            copies.is_in_doubt = True
            await connection.send_request(request.method, target, headers | encode_cell_id(cell_id), body)
            response = await connection.read_response()
            endpoint.record_response(connection, response)
            result = Response(response.headers, response.body, sent_at, cell_id)
            if result.headers.get(_CELL_ID_HEADER, cell_id) != cell_id:
                connection.close()  # It leads to a proxy. The next connection checks the replica's cell.
    except ssl.SSLError as error:
        if _is_certificate_failure(error):
            copies.is_in_doubt = was_in_doubt
        raise
    copies.is_deduplicated = "lockcell-deduplicated" in result.headers
    try:
        check_status(response.status, result.body)
    except (UnavailableError, SessionExpiredError):
        # Only a proxy adds these headers, and it may have sent this copy to another replica first.
        copies.is_in_doubt = was_in_doubt or "server" in result.headers or "via" in result.headers
        raise
    except RejectedError:
        copies.is_in_doubt = was_in_doubt
        raise
    return result


def _bind_to_cell(request: Request, copies: Copies, cell_id: str | None) -> str | None:
    """Return `cell_id`, or raise if the request is bound to another cell."""
    expected_id = request.cell_id or copies.cell_id
    if expected_id not in (None, cell_id):
        raise CellReplacedError(f"the restored cell {cell_id} has replaced cell {expected_id}")
    if request.request_id:
        copies.cell_id = cell_id
    return cell_id


def _encode_request(request: Request) -> tuple[dict[str, str], bytes | None]:
    """Return the headers and body of the next copy."""
    headers, body = {**request.headers}, request.body
    if request.request_id:
        headers |= request.request_id.get_headers()
    if isinstance(body, dict):
        headers["Content-Type"] = "application/json"
        body = json.dumps(body, ensure_ascii=False).encode()
    return headers, body


def _check_for_rejection(errors: list[Exception], description: str, reload_problem: str) -> None:
    """Raise if `errors`, one for each endpoint, all have the same permanent cause."""
    # A refusal of the previous TLS files says nothing about a renewal in progress.
    if not reload_problem and all(_is_certificate_failure(error) for error in errors):
        raise UnauthenticatedError(description)
    if all(isinstance(error, OtherUserError) for error in errors):
        raise PermissionDeniedError(description)


def _is_connection_refused(error: Exception) -> bool:
    return isinstance(error, ConnectionRefusedError) or _is_certificate_failure(error)


def _is_certificate_failure(error: Exception) -> bool:
    reason = getattr(error, "reason", None) or ""
    return isinstance(error, ssl.SSLError) and ("CERTIFICATE" in reason or "UNKNOWN_CA" in reason)

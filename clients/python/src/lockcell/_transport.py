"""Retries and endpoint failover."""

import json
import os
import random
import ssl
import threading
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from http.client import HTTPException, HTTPMessage
from typing import TypeVar
from urllib.parse import quote, urlencode

from ._clock import read_clock
from ._endpoint import Endpoint
from ._errors import (
    InvalidArgumentError,
    OutcomeUnknownError,
    RejectedError,
    UnauthenticatedError,
    UnavailableError,
    parse_error,
)
from ._models import Json

_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 1.0
_MIN_ATTEMPT_TIMEOUT_SECONDS = 0.05

RETRYABLE_ERRORS = (OSError, HTTPException, UnavailableError, OutcomeUnknownError)

_Result = TypeVar("_Result")


@dataclass(frozen=True)
class Request:
    method: str
    target: str
    body: bytes | Json | None = None
    headers: Mapping[str, str] = field(default_factory=dict)
    # The Idempotency-Key of every copy. Only reads and renewals have none.
    request_id: str | None = None
    # Until this time the request may wait for a lock. Each copy sends the remainder as wait_ms.
    wait_deadline: float | None = None


@dataclass(frozen=True)
class Response:
    headers: HTTPMessage
    body: bytes
    # The time before the copy that was answered was sent.
    sent_at: float

    def parse_json(self) -> Json:
        body: Json = json.loads(self.body)
        return body


def build_target(route: str, path: str, **parameters: str | int | None) -> str:
    """Return the URL of the file or lock at `path`, without the parameters that are None."""
    if not path.startswith("/"):
        raise InvalidArgumentError(f"path {path!r} does not start with a slash")
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"/v1/{route}{quote(path)}" + (f"?{query}" if query else "")


def check_status(status: int, body: bytes) -> None:
    """Raise the error in a response, if any."""
    if status == HTTPStatus.OK:
        return
    try:
        error = parse_error(json.loads(body))
    except (ValueError, KeyError, TypeError):
        # A proxy's error page does not say whether the replica executed the request.
        raise HTTPException(f"HTTP status {status}: {body[:200]!r}") from None
    raise error


class Transport:
    """Sends all requests to one replica, and moves to the next when it fails. Safe for concurrent use."""

    def __init__(
        self,
        addresses: Sequence[str],
        ssl_context: ssl.SSLContext | None,
        timeout: float,
        attempt_timeout: float,
    ) -> None:
        if not addresses:
            raise ValueError("endpoints is empty")
        if timeout <= 0 or attempt_timeout <= 0:
            raise ValueError(f"timeout ({timeout}) and attempt_timeout ({attempt_timeout}) must be positive")
        self.timeout = timeout
        self._attempt_timeout = attempt_timeout
        self._endpoints = [Endpoint(address.strip(), ssl_context) for address in addresses]
        random.shuffle(self._endpoints)
        self._mutex = threading.Lock()
        self._closed = threading.Event()
        self._process_id = os.getpid()

    @property
    def is_inherited(self) -> bool:
        """Whether this process is a fork of the creator, whose sockets and sessions it must not use."""
        return os.getpid() != self._process_id

    def check_not_inherited(self) -> None:
        if self.is_inherited:
            raise RejectedError(f"this client belongs to process {self._process_id}; create one after a fork")

    @property
    def is_closed(self) -> bool:
        return self._closed.is_set()

    def close(self) -> None:
        self._closed.set()
        for endpoint in self._endpoints:
            endpoint.close()

    def send(self, request: Request, timeout: float | None = None) -> Response:
        """Send copies of `request` until one is answered or `timeout` has passed."""
        may_have_executed = False

        def send_copy(endpoint: Endpoint, attempt_timeout: float) -> Response:
            nonlocal may_have_executed
            was_in_doubt, sent_at = may_have_executed, read_clock()
            headers, body, wait = _encode_request(request)
            try:
                with endpoint.borrow_connection(attempt_timeout, wait) as connection:
                    may_have_executed = True
                    connection.request(request.method, request.target, body, headers)
                    with connection.getresponse() as response:
                        result = Response(response.headers, response.read(), sent_at)
                check_status(response.status, result.body)
            except Exception as error:
                if isinstance(error, UnavailableError | UnauthenticatedError) or _is_certificate_failure(
                    error
                ):
                    may_have_executed = was_in_doubt
                raise
            return result

        deadline = max(read_clock(), request.wait_deadline or 0) + (timeout or self.timeout)
        try:
            return self.retry(send_copy, deadline)
        except (UnavailableError, UnauthenticatedError) as error:
            if request.request_id is None or not may_have_executed:
                raise
            unknown = OutcomeUnknownError(f"request {request.request_id} may have taken effect: {error}")
            unknown.request_id = request.request_id
            raise unknown from error

    def retry(self, attempt: Callable[[Endpoint, float], _Result], deadline: float) -> _Result:
        """Call `attempt` with one endpoint after another, with a backoff after each full round."""
        self.check_not_inherited()
        backoff = _MIN_BACKOFF_SECONDS
        description = "no attempt was made"
        while True:
            certificate_failures = 0
            for _ in self._endpoints:
                remaining = deadline - read_clock()
                if self.is_closed:
                    raise UnavailableError("the client is closed")
                if remaining <= 0:
                    raise UnavailableError(f"no replica served the request before the timeout: {description}")
                endpoint = self._endpoints[0]
                timeout = min(self._attempt_timeout, max(remaining, _MIN_ATTEMPT_TIMEOUT_SECONDS))
                try:
                    return attempt(endpoint, timeout)
                except RETRYABLE_ERRORS as error:
                    description = f"{endpoint.address}: {error}"
                    certificate_failures += _is_certificate_failure(error)
                    self.report_failure(endpoint, error)
            if certificate_failures == len(self._endpoints):
                raise UnauthenticatedError(description)
            self._closed.wait(min(random.uniform(backoff / 2, backoff), deadline - read_clock()))
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)

    def report_failure(self, endpoint: Endpoint, error: Exception) -> None:
        """Make `endpoint` the last choice."""
        with self._mutex:
            self._endpoints = [*(other for other in self._endpoints if other is not endpoint), endpoint]
        if isinstance(error, OSError | HTTPException):
            endpoint.close_idle_connections()
        if isinstance(error, TimeoutError):
            endpoint.interrupt_waits()


def _encode_request(request: Request) -> tuple[dict[str, bytes], bytes | None, float]:
    """Return the headers and body of the next copy, and how long the replica may keep it waiting."""
    headers = {name: value.encode() for name, value in request.headers.items()}
    if request.request_id is not None:
        headers["Idempotency-Key"] = request.request_id.encode()
    if not isinstance(request.body, dict):
        return headers, request.body, 0
    headers["Content-Type"] = b"application/json"
    body, wait_ms = request.body, 0
    if request.wait_deadline is not None:
        # With wait_ms 0 the copy would be a different request: a try instead of a wait.
        wait_ms = max(1, round((request.wait_deadline - read_clock()) * 1000))
        body = {**body, "wait_ms": wait_ms}
    return headers, json.dumps(body, ensure_ascii=False).encode(), wait_ms / 1000


def _is_certificate_failure(error: Exception) -> bool:
    reason = getattr(error, "reason", None) or ""
    return isinstance(error, ssl.SSLError) and ("CERTIFICATE" in reason or "UNKNOWN_CA" in reason)

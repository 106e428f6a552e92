"""The HTTP/1.1 messages of one connection, without I/O.

The standard library has no HTTP client for asyncio, and http.client spends more time on the headers of a
response than this package does on a whole call.
"""

import re
from collections.abc import Mapping
from dataclasses import dataclass
from http import HTTPStatus

_MAX_HEAD_BYTES = 64 << 10
_STATUS_LINE_PATTERN = re.compile(r"http/1\.([01]) (\d{3})\b")
_HEADER_PATTERN = re.compile(r"\r\n([^:\r]+):[ \t]*([^\r]*)")
_CHUNK_SIZE_PATTERN = re.compile(rb"([0-9a-fA-F]+)[^\r\n]*\r\n")
_STATUSES_WITHOUT_BODY = frozenset([HTTPStatus.NO_CONTENT, HTTPStatus.NOT_MODIFIED])


class ProtocolError(Exception):
    """A response is not one of the HTTP API, like the error page of a proxy."""


@dataclass(slots=True)
class HttpResponse:
    status: int
    # The names and values are in lower case. The client uses no value whose case matters.
    headers: dict[str, str]
    keeps_connection: bool
    body: bytes = b""


def encode_request(
    method: str, target: str, host: str, headers: Mapping[str, str], body: bytes | None
) -> bytes:
    lines = [f"{method} {target} HTTP/1.1", f"Host: {host}"]
    for name, value in headers.items():
        if "\r" in value or "\n" in value:
            raise ValueError(f"header {name} has the value {value!r}, expected one without a line break")
        lines.append(f"{name}: {value}")
    if method != "GET":
        lines.append(f"Content-Length: {len(body or b'')}")
    return ("\r\n".join(lines) + "\r\n\r\n").encode() + (body or b"")


class ResponseParser:
    """Parses one response after another. Each method returns None until it has enough data."""

    def __init__(self) -> None:
        self.buffer = bytearray()
        # The peer has closed the connection.
        self.is_at_end = False
        self._response: HttpResponse | None = None
        self._is_chunked = False
        # What remains of a body that has a Content-Length.
        self._remaining_bytes: int | None = None
        self._body_parts: list[bytes] = []

    def parse_head(self) -> HttpResponse | None:
        """Return the current response without its body."""
        while self._response is None:
            end = self.buffer.find(b"\r\n\r\n")
            if end < 0:
                self._check_incomplete_line()
                return None
            head = self.buffer[:end].decode("latin-1").lower()
            del self.buffer[: end + 4]
            match = _STATUS_LINE_PATTERN.match(head)
            if not match:
                raise ProtocolError(f"the response starts with {head[:80]!r}, expected HTTP/1.1")
            if match[2][0] != "1":  # An interim response precedes the final one.
                self._start_body(
                    int(match[2]), dict(_HEADER_PATTERN.findall(head)), is_persistent=match[1] == "1"
                )
        return self._response

    def parse_response(self) -> HttpResponse | None:
        """Return the current response with its body, and continue with the next one."""
        response = self.parse_head() if self.buffer else self._response
        if response is None:
            return None
        while part := self.parse_body_part():
            self._body_parts.append(part)
        if part is None:
            return None
        response.body = b"".join(self._body_parts)
        self._response, self._body_parts = None, []
        return response

    def parse_body_part(self) -> bytes | None:
        """Follows parse_head(). Return b"" at the end of the body."""
        if self._is_chunked:
            return self._parse_chunk()
        if self._remaining_bytes == 0:
            return b""
        part = bytes(self.buffer[: self._remaining_bytes])
        del self.buffer[: len(part)]
        if self._remaining_bytes is None:
            return part or (b"" if self.is_at_end else None)
        self._remaining_bytes -= len(part)
        return part or None

    def _start_body(self, status: int, headers: dict[str, str], is_persistent: bool) -> None:
        length = headers.get("content-length")
        self._is_chunked, self._remaining_bytes = False, None
        if status in _STATUSES_WITHOUT_BODY:
            self._remaining_bytes = 0
        elif "chunked" in headers.get("transfer-encoding", ""):
            self._is_chunked = True
        elif length is None:
            is_persistent = False
        elif length.rstrip().isdecimal():
            self._remaining_bytes = int(length)
        else:
            raise ProtocolError(f"Content-Length is {length[:80]!r}, expected a number")
        is_closing = "close" in headers.get("connection", "")
        self._response = HttpResponse(status, headers, is_persistent and not is_closing)

    def _parse_chunk(self) -> bytes | None:
        match = _CHUNK_SIZE_PATTERN.match(self.buffer)
        if not match:
            if b"\n" in self.buffer:
                raise ProtocolError(f"a chunk starts with {bytes(self.buffer[:80])!r}, expected its size")
            self._check_incomplete_line()
            return None
        start, size = match.end(), int(match[1], 16)
        # Trailer fields can follow the last chunk.
        end = start + size + 2 if size else self.buffer.find(b"\r\n\r\n", start - 2) + 4
        if not start + 2 <= end <= len(self.buffer):
            return None
        part = bytes(self.buffer[start : start + size])
        del self.buffer[:end]
        return part

    def _check_incomplete_line(self) -> None:
        if len(self.buffer) > _MAX_HEAD_BYTES:
            raise ProtocolError(f"the header of a response or a chunk exceeds {_MAX_HEAD_BYTES} bytes")

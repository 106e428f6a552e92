"""The parser of responses, with every position at which a read can end."""

import pytest

from lockcell._http import HttpResponse, ProtocolError, ResponseParser, encode_request

CHUNKED_HEAD = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"


def parse_responses(data: bytes, read_size: int) -> list[HttpResponse]:
    parser, responses = ResponseParser(), []
    for start in range(0, len(data) + read_size, read_size):
        parser.buffer += data[start : start + read_size]
        parser.is_at_end = start >= len(data)
        while response := parser.parse_response():
            responses.append(response)
    return responses


def test_each_framing_gives_the_same_body_for_every_read_size() -> None:
    data = (
        b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nCONTENT-LENGTH:  5\r\n\r\na\r\nbc"
        + CHUNKED_HEAD
        + b"3;name=value\r\na\r\n\r\n2\r\nbc\r\n0\r\nTrailer: x\r\n\r\n"
        + CHUNKED_HEAD
        + b"0\r\n\r\n"
        + b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n"
        + b"HTTP/1.0 502\r\n\r\na\r\nbc"
    )
    for read_size in range(1, len(data) + 1):
        assert [
            (each.status, each.body, each.keeps_connection) for each in parse_responses(data, read_size)
        ] == [
            (200, b"a\r\nbc", True),
            (200, b"a\r\nbc", True),
            (200, b"", True),
            (204, b"", False),
            (502, b"a\r\nbc", False),
        ]


@pytest.mark.parametrize(
    "data", [b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\na", CHUNKED_HEAD + b"1\r\na\r\n"]
)
def test_truncated_body_is_no_response(data: bytes) -> None:
    assert parse_responses(data, len(data)) == []


@pytest.mark.parametrize(
    "data",
    [
        b"SSH-2.0\r\n\r\n",
        b"HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n",
        CHUNKED_HEAD + b"x\r\n",
        b"x" * 70_000,
    ],
    ids=["status", "length", "chunk", "endless"],
)
def test_malformed_response_is_refused(data: bytes) -> None:
    with pytest.raises(ProtocolError):
        parse_responses(data, 4096)


def test_line_break_in_a_header_is_refused() -> None:
    with pytest.raises(ValueError, match="Idempotency-Key"):
        encode_request("PUT", "/v1/files/a", "host", {"Idempotency-Key": "a\r\nIf-Match: 1"}, b"")

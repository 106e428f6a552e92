"""The busiest clients and paths of a cell."""

from dataclasses import dataclass
from typing import Literal
from urllib.parse import urlencode

from ._models import Json
from ._transport import Request, Transport

# How long a replica waits for the sample of another member, in seconds.
_MEMBER_TIMEOUT = 1.0


@dataclass(frozen=True)
class TrafficRow:
    """The load of one client or path. A name by which its list is not grouped is empty."""

    path: str
    principal: str
    host: str
    requests_per_second: float
    request_bytes_per_second: float
    response_bytes_per_second: float


@dataclass(frozen=True)
class Traffic:
    """The load on a whole cell, except on `missing_members`. Each list starts with its busiest row."""

    total: TrafficRow
    clients: list[TrafficRow]
    principals: list[TrafficRow]
    hosts: list[TrafficRow]
    paths: list[TrafficRow]
    locks: list[TrafficRow]
    missing_members: list[str]


class TrafficMethods:
    """A base class of Client."""

    _transport: Transport

    async def get_traffic(
        self, duration: float = 3.0, *, limit: int = 10, sort: Literal["requests", "bytes"] = "requests"
    ) -> Traffic:
        """Count the requests to all members for `duration` seconds. It needs the admin permission on /."""
        query = urlencode({"duration_ms": round(duration * 1000), "limit": limit, "sort": sort})
        request = Request("GET", f"/v1/traffic?{query}", response_delay=duration + _MEMBER_TIMEOUT)
        body = (await self._transport.send(request)).parse_json()
        lists = {
            name: [_parse_row(row) for row in body[name]]
            for name in ("clients", "principals", "hosts", "paths", "locks")
        }
        return Traffic(total=_parse_row(body["total"]), missing_members=body["missing_members"], **lists)


def _parse_row(row: Json) -> TrafficRow:
    return TrafficRow(
        path=row.get("path", ""),
        principal=row.get("principal", ""),
        host=row.get("host", ""),
        requests_per_second=row["requests_per_second"],
        request_bytes_per_second=row["request_bytes_per_second"],
        response_bytes_per_second=row["response_bytes_per_second"],
    )

"""Which cell the endpoints belong to, and which of its members a client should use."""

import contextlib
import random
import threading
from collections.abc import Callable, Sequence
from http.client import HTTPException
from ipaddress import ip_address
from urllib.parse import urlsplit

from ._endpoint import ConnectionOptions, Endpoint
from ._errors import FailedPreconditionError, LockcellError
from ._models import Json

# How long a silent endpoint delays the adoption of a cell.
_SURVEY_TIMEOUT_SECONDS = 0.7
# One member takes the requests, and the other takes over if that fails.
_MEMBER_COUNT = 2
_PROBE_ERRORS = (OSError, HTTPException, LockcellError)


class Discovery:
    """Verifies the cell of each new connection, and finds further endpoints. Safe for concurrent use."""

    def __init__(self, addresses: Sequence[str], options: ConnectionOptions) -> None:
        self.configured = [Endpoint(address.strip(), options, self._check_cell) for address in addresses]
        self._options = options
        self._cell_id: str | None = None
        self._learned_by_name: dict[str, Endpoint] = {}
        self._seed = random.SystemRandom().random()

    def _check_cell(self, endpoint: Endpoint, identity: Json, timeout: float) -> None:
        """Adopt a new cell, at the start or after a restore, only if no configured endpoint has another."""
        cell_id = identity.get("cell_id")
        if cell_id == self._cell_id:
            return
        if endpoint not in self.configured:
            raise ConnectionRefusedError(f"it belongs to cell {cell_id}, expected cell {self._cell_id}")
        if cell_id is None:
            return
        for address, other_id in self._survey_endpoints(endpoint, identity, timeout).items():
            if other_id not in (None, cell_id):
                error_type = ConnectionRefusedError if self._cell_id else FailedPreconditionError
                raise error_type(
                    f"the endpoints belong to different cells: {endpoint.address} to {cell_id} "
                    f"and {address} to {other_id}; list the endpoints of only one"
                )
        if self._cell_id not in (None, cell_id):
            for learned in list(self._learned_by_name.values()):
                learned.disconnect()
        self._cell_id = cell_id

    def _survey_endpoints(self, answered: Endpoint, identity: Json, timeout: float) -> dict[str, str | None]:
        """Return the cell ID at each other configured address that answers."""
        skipped = {answered.address}
        if self._options.get_ssl_context and identity.get("ready") and not self._cell_id:
            # Only a holder of the cell's certificates can answer at a member's address.
            skipped |= {member.get("http_address") for member in identity["members"]}
        cell_ids: dict[str, str | None] = {}

        def ask_endpoint(endpoint: Endpoint) -> None:
            with contextlib.suppress(*_PROBE_ERRORS):
                answer = endpoint.probe_identity(min(timeout, _SURVEY_TIMEOUT_SECONDS))
                cell_ids[endpoint.address] = answer.get("cell_id")

        _run_concurrently(ask_endpoint, [other for other in self.configured if other.address not in skipped])
        return cell_ids

    def select_members(self, known: list[Endpoint], timeout: float) -> tuple[list[Endpoint], list[Endpoint]]:
        """Ask known[0] for the members. Return the gateway-only members to prefer, and the other endpoints.

        The order follows from a hash of the seed and each name, which spreads a fleet evenly, and moves only
        one member's share when that member comes or goes.
        """
        members = _fetch_ready_identity(known[0], timeout).get("members")
        if not members:
            return [], known
        members.sort(key=lambda member: random.Random(f"{self._seed}/{member['name']}").random())
        gateways: list[Endpoint] = []
        voters: list[Endpoint] = []
        for member in members:
            endpoint = self._find_endpoint(member)
            selected = gateways if member["gateway_only"] else voters
            if endpoint is None or len(selected) == _MEMBER_COUNT:
                continue
            needs_check = endpoint not in known or (member["gateway_only"] and not gateways)
            if not needs_check or endpoint is known[0] or _fetch_ready_identity(endpoint, timeout):
                selected.append(endpoint)
        return gateways, [other for other in dict.fromkeys(self.configured + voters) if other not in gateways]

    def _find_endpoint(self, member: Json) -> Endpoint | None:
        """Return the endpoint of `member`. A configured one takes precedence over the advertised address."""
        name, address = member["name"], member.get("http_address")
        for endpoint in self.configured:
            if endpoint.address == address:
                return endpoint
        learned = self._learned_by_name.get(name)
        is_new = address and (learned is None or learned.address != address)
        if is_new and (self._options.get_ssl_context or _is_loopback(str(address))):
            learned = self._learned_by_name[name] = Endpoint(str(address), self._options, self._check_cell)
        return learned


def _fetch_ready_identity(endpoint: Endpoint, timeout: float) -> Json:
    """Return an empty object unless the replica belongs to the cell and is ready."""
    with contextlib.suppress(*_PROBE_ERRORS):
        identity = endpoint.fetch_identity(timeout)
        if identity.get("ready"):
            return identity
    return {}


def _is_loopback(address: str) -> bool:
    try:
        return ip_address(urlsplit(f"//{address}").hostname or "").is_loopback
    except ValueError:
        return False


def _run_concurrently(function: Callable[[Endpoint], None], endpoints: list[Endpoint]) -> None:
    threads = []
    for endpoint in endpoints:
        thread = threading.Thread(target=function, args=(endpoint,), name="lockcell-survey", daemon=True)
        try:
            thread.start()
            threads.append(thread)
        except RuntimeError:  # The process is at its thread limit, or its main thread has returned.
            function(endpoint)
    for thread in threads:
        thread.join()

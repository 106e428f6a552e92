"""Which cell the endpoints belong to, and which of its members a client should use."""

import contextlib
import functools
import random
from collections.abc import Sequence
from ipaddress import ip_address
from urllib.parse import urlsplit

from ._distance import NEAR, estimate_distance
from ._endpoint import ConnectionOptions, Endpoint
from ._errors import FailedPreconditionError, LockcellError
from ._http import ProtocolError
from ._lineage import Lineage, replaces_cell
from ._models import Json
from ._mutexes import create_mutex
from ._runtime import Event, Runtime

# How long a silent endpoint delays the adoption of a cell.
_SURVEY_TIMEOUT_SECONDS = 0.7
# One member takes the requests, and the other takes over if that fails.
_MEMBER_COUNT = 2
# A client that is far from all members measures at most this many zones or members.
_MAX_EXPLORED_LOCATION_COUNT = 8
_PROBE_ERRORS = (OSError, ProtocolError, LockcellError)


class Discovery:
    """Verifies the cell of each new connection, and finds further endpoints. Safe for concurrent use."""

    def __init__(self, addresses: Sequence[str], options: ConnectionOptions, zone: str = "") -> None:
        self.configured = [Endpoint(address.strip(), options, self._check_cell) for address in addresses]
        self._options = options
        self._zone = zone
        self._mutex = create_mutex()
        self._lineage = Lineage()
        self._learned_by_name: dict[str, Endpoint] = {}
        self._seed = random.SystemRandom().random()

    @property
    def cell_id(self) -> str | None:
        return self._lineage.cell_id

    async def _check_cell(self, endpoint: Endpoint, identity: Json, timeout: float) -> None:
        """Raise unless `identity` is that of the client's cell, or of a cell that the client now adopts."""
        if not identity and endpoint in self.configured:
            return  # The request is denied too, with the reason.
        cell_id, previous_id = identity.get("cell_id"), self.cell_id
        endpoint.is_standby_member = identity.get("standby", False)
        if endpoint.is_standby_member:
            raise ConnectionRefusedError(
                "it is a standby member, which serves no clients until it is promoted"
            )
        if cell_id is None:
            raise ConnectionRefusedError(
                "the replica belongs to no cell yet; a new cell needs 'lockcell init'"
            )
        if previous_id is None:
            self._adopt_cell(await self._select_first_cell(endpoint, identity, timeout), previous_id)
        elif cell_id == previous_id or await self._is_replacement(endpoint, identity, timeout):
            self._adopt_cell(identity, previous_id)
        if cell_id != self.cell_id:
            raise ConnectionRefusedError(f"it belongs to cell {cell_id}, expected cell {self.cell_id}")

    def _adopt_cell(self, identity: Json, previous_id: str | None) -> None:
        """Use the cell of `identity`, unless another thread has adopted a third cell since `previous_id`."""
        cell_id = identity["cell_id"]
        with self._mutex:
            if self.cell_id not in (previous_id, cell_id):
                return
            is_replaced = self.cell_id not in (None, cell_id)
            self._lineage = self._lineage.add_identity(identity)
        for other in self.configured:
            is_listed = other.address in identity.get("standby_addresses", ())
            other.is_standby_member = is_listed or (other.is_standby_member and not is_replaced)
        if members := identity.get("members"):
            for other in self._list_endpoints():
                other.record_members(members)
        if is_replaced:
            for other in self._list_endpoints():
                other.disconnect()
            self._learned_by_name = {}

    async def _select_first_cell(self, answered: Endpoint, identity: Json, timeout: float) -> Json:
        """Return `identity`, or that of its promoted successor. Raise if an endpoint has any other cell."""
        skipped = {answered.address}
        if identity.get("excludes_promotion"):
            skipped |= set(identity.get("standby_addresses", ()))
        if self._options.get_ssl_context and identity.get("ready"):
            # Only a holder of the cell's certificates can answer at a member's address.
            skipped |= {member.get("http_address") for member in identity["members"]}
        others = [other for other in self.configured if other.address not in skipped]
        answers = await _survey_endpoints(self._options.runtime, others, timeout)
        for other, answer in answers.items():
            other.is_standby_member = False
            if replaces_cell(answer, identity["cell_id"]):
                answered, identity = other, answer
        for other, answer in answers.items():
            if answer["cell_id"] != identity["cell_id"] and not replaces_cell(identity, answer["cell_id"]):
                raise FailedPreconditionError(
                    f"the endpoints belong to different cells: {answered.address} to {identity['cell_id']} "
                    f"and {other.address} to {answer['cell_id']}; list the endpoints of only one"
                )
        return identity

    async def _is_replacement(self, answered: Endpoint, identity: Json, timeout: float) -> bool:
        """Return whether `identity` is that of the only successor of the client's cell.

        After a restore, the client's cell must also be gone.
        """
        lineage = self._lineage
        if not (answered in self.configured and identity.get("ready") and lineage.is_succeeded_by(identity)):
            return False
        others = [other for other in self._list_endpoints() if other is not answered]
        for other, answer in (await _survey_endpoints(self._options.runtime, others, timeout)).items():
            if replaces_cell(identity, answer["cell_id"]):
                continue
            is_configured = other in self.configured
            if answer["cell_id"] == lineage.cell_id:
                # A gateway-only or removed member can keep running, without serving, after a restore.
                if is_configured or answer.get("ready") or _may_be_voter(answer):
                    return False
            elif (
                is_configured and answer["cell_id"] != identity["cell_id"] and lineage.is_succeeded_by(answer)
            ):
                return False
        return True

    def _list_endpoints(self) -> list[Endpoint]:
        return [*self.configured, *self._learned_by_name.copy().values()]

    async def select_members(
        self, known: list[Endpoint], timeout: float
    ) -> tuple[list[Endpoint], list[Endpoint]]:
        """Ask known[0] for the members. Return the endpoints to prefer in order, and the other endpoints.

        Those are two gateway-only members, or else a voter that is nearer than known[0].
        """
        members = (await _fetch_ready_identity(known[0], timeout)).get("members")
        if not members:
            return [], known
        for removed_name in set(self._learned_by_name) - {member["name"] for member in members}:
            self._learned_by_name.pop(removed_name, None)
        # The hash spreads a fleet evenly, and moves only one member's share when that member comes or goes.
        members.sort(key=lambda member: random.Random(f"{self._seed}/{member['name']}").random())
        gateways: list[Endpoint] = []
        voters: list[Endpoint] = []
        for member in members:
            if endpoint := self._find_endpoint(member, members):
                endpoint.zone = member.get("zone", "")
                (gateways if member["gateway_only"] else voters).append(endpoint)
        preferred = await self._select_pair(gateways, known, timeout, is_first_checked=True)
        voter_pair = await self._select_pair(voters, known, timeout, is_first_checked=False)
        if len(preferred) == _MEMBER_COUNT and self.may_relieve(*preferred):
            preferred.reverse()
        if not preferred and voter_pair and known[0] in voters and not voter_pair[0].is_shedding:
            distances = self._estimate_distances(voters)
            preferred = voter_pair[:1] if distances[voter_pair[0]] < distances[known[0]] else []
        return preferred, [
            other for other in dict.fromkeys(self.configured + voter_pair) if other not in preferred
        ]

    async def _select_pair(
        self, candidates: list[Endpoint], known: list[Endpoint], timeout: float, is_first_checked: bool
    ) -> list[Endpoint]:
        """Return the nearest working candidate, and a near one in another zone if possible."""
        pair: list[Endpoint] = []
        remaining, checked = list(candidates), {known[0]}

        def get_rank(candidate: Endpoint) -> tuple[int, bool]:
            if not pair:
                return distances[candidate], False
            return max(distances[candidate], NEAR), bool(candidate.zone) and candidate.zone == pair[0].zone

        while remaining and len(pair) < _MEMBER_COUNT:
            distances = self._estimate_distances(candidates)
            best = min(remaining, key=get_rank)
            may_become_current = is_first_checked or distances[best] < distances.get(known[0], 0)
            if best in checked or (best in known and (pair or not may_become_current)):
                pair.append(best)
                remaining.remove(best)
            elif await _fetch_ready_identity(best, timeout):
                checked.add(best)  # Its round trip is now known, and can change the order.
            else:
                remaining.remove(best)
        return pair

    def _estimate_distances(self, endpoints: list[Endpoint]) -> dict[Endpoint, int]:
        """One member stands for its zone. While some are not measured, they count as having no delay."""
        round_trips: dict[str, float] = {}
        for endpoint in endpoints:
            if measured := endpoint.round_trip_seconds:
                location = endpoint.zone or endpoint.address
                round_trips[location] = min(round_trips.get(location, measured), measured)
        by_endpoint = {other: round_trips.get(other.zone or other.address, 0.0) for other in endpoints}
        may_explore = len(round_trips) < _MAX_EXPLORED_LOCATION_COUNT and self._zone not in round_trips
        least = min(by_endpoint.values() if may_explore else round_trips.values(), default=0.0)
        return {
            other: estimate_distance(self._zone, other.zone, by_endpoint[other], least) for other in endpoints
        }

    def may_relieve(self, current: Endpoint, other: Endpoint) -> bool:
        """Return whether `current` sheds this client, and `other` is neither slow nor much farther away."""
        distance = estimate_distance("", "", other.round_trip_seconds, current.round_trip_seconds)
        return current.is_shedding and not other.is_shedding and distance == NEAR

    def _find_endpoint(self, member: Json, members: list[Json]) -> Endpoint | None:
        """Return the endpoint of `member`. A configured one takes precedence over the advertised address."""
        name, address = member["name"], member.get("http_address")
        for endpoint in self.configured:
            if endpoint.address == address:
                return endpoint
        learned = self._learned_by_name.get(name)
        is_new = address and (learned is None or learned.address != address)
        if is_new and (self._options.get_ssl_context or _is_loopback(str(address))):
            learned = self._learned_by_name[name] = Endpoint(str(address), self._options, self._check_cell)
            learned.record_members(members)
        return learned


async def _survey_endpoints(
    runtime: Runtime, endpoints: list[Endpoint], timeout: float
) -> dict[Endpoint, Json]:
    """Return the identity of each endpoint that answers with a cell ID."""
    identities: dict[Endpoint, Json] = {}

    async def ask_endpoint(endpoint: Endpoint) -> None:
        with contextlib.suppress(*_PROBE_ERRORS):
            identity = await endpoint.probe_identity(min(timeout, _SURVEY_TIMEOUT_SECONDS))
            if identity.get("cell_id"):
                identities[endpoint] = identity

    completions = [Event(runtime) for _ in endpoints]
    for endpoint, completion in zip(endpoints, completions, strict=True):
        try:
            runtime.spawn("lockcell-survey", functools.partial(ask_endpoint, endpoint), completion.set)
        except RuntimeError:  # The process is at its thread limit, or its main thread has returned.
            await ask_endpoint(endpoint)
            completion.set()
    for completion in completions:
        await completion.wait()
    return identities


async def _fetch_ready_identity(endpoint: Endpoint, timeout: float) -> Json:
    """Return an empty object unless the replica belongs to the cell and is ready."""
    with contextlib.suppress(*_PROBE_ERRORS):
        identity = await endpoint.fetch_identity(timeout)
        if identity.get("ready"):
            return identity
    return {}


def _may_be_voter(identity: Json) -> bool:
    members = identity.get("members")
    return not members or any(
        member["name"] == identity.get("name") and not member["gateway_only"] for member in members
    )


def _is_loopback(address: str) -> bool:
    try:
        return ip_address(urlsplit(f"//{address}").hostname or "").is_loopback
    except ValueError:
        return False

"""A client's cell, and the evidence that another cell was restored from it."""

from dataclasses import dataclass

from ._models import Json


@dataclass(frozen=True)
class Lineage:
    """Each `identity` is a body of /v1/discovery that has a cell ID."""

    cell_id: str | None = None
    # The cell ID and its aliases.
    own_ids: frozenset[str] = frozenset()
    # The IDs of the cell's ancestors, and of the cells that the client has left.
    former_ids: frozenset[str] = frozenset()
    # The HTTP address of each voter. It is None until the voter has advertised one.
    voter_addresses: tuple[str | None, ...] = ()

    def is_succeeded_by(self, identity: Json) -> bool:
        is_descendant = not (self.own_ids | self.former_ids).isdisjoint(identity.get("ancestor_ids", ()))
        is_known = identity["cell_id"] == self.cell_id or not self.former_ids.isdisjoint(_get_ids(identity))
        # Release 3a6293b reports no alias or ancestor IDs.
        lacks_ids = len(self.own_ids) == 1 or not identity.get("alias_ids")
        return (is_descendant or (lacks_ids and self._has_majority_of_addresses(identity))) and not is_known

    def _has_majority_of_addresses(self, identity: Json) -> bool:
        """Return whether the members of `identity` advertise the addresses of most voters of this cell."""
        addresses = {member.get("http_address") for member in identity.get("members") or ()} - {None}
        return sum(address in addresses for address in self.voter_addresses) > len(self.voter_addresses) // 2

    def add_identity(self, identity: Json) -> "Lineage":
        """Return the lineage of a client that uses the cell of `identity` from now on."""
        former_ids = self.former_ids.union(identity.get("ancestor_ids", ()))
        members = identity.get("members") or ()
        addresses = tuple(member.get("http_address") for member in members if not member["gateway_only"])
        if identity["cell_id"] == self.cell_id:
            own_ids = self.own_ids | _get_ids(identity)
            return Lineage(self.cell_id, own_ids, former_ids, addresses or self.voter_addresses)
        return Lineage(identity["cell_id"], _get_ids(identity), former_ids | self.own_ids, addresses)


def _get_ids(identity: Json) -> frozenset[str]:
    return frozenset([identity["cell_id"], *identity.get("alias_ids", ())])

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

    def is_succeeded_by(self, identity: Json) -> bool:
        is_descendant = not (self.own_ids | self.former_ids).isdisjoint(identity.get("ancestor_ids", ()))
        is_known = identity["cell_id"] == self.cell_id or not self.former_ids.isdisjoint(_get_ids(identity))
        return is_descendant and not is_known

    def add_identity(self, identity: Json) -> "Lineage":
        """Return the lineage of a client that uses the cell of `identity` from now on."""
        former_ids = self.former_ids.union(identity.get("ancestor_ids", ()))
        if identity["cell_id"] == self.cell_id:
            return Lineage(self.cell_id, self.own_ids | _get_ids(identity), former_ids)
        return Lineage(identity["cell_id"], _get_ids(identity), former_ids | self.own_ids)


def replaces_cell(identity: Json, cell_id: str | None) -> bool:
    """Return whether `identity` is that of a promoted descendant of the cell `cell_id`."""
    return bool(identity.get("promoted")) and cell_id in identity["ancestor_ids"]


def _get_ids(identity: Json) -> frozenset[str]:
    return frozenset([identity["cell_id"], *identity.get("alias_ids", ())])

package clientcore

import (
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// lineage is the evidence by which a pool recognizes a restored copy of its cell.
type lineage struct {
	// ownIDs holds the cell ID and the alias IDs of the pool's cell. formerIDs holds those of its ancestors, and of the
	// cells that the pool has left.
	ownIDs, formerIDs []uint64
}

// recordStatus takes the status of a gateway of the pool's cell, or of none.
func (l *lineage) recordStatus(status *wire.GatewayStatus) {
	if status.GetCellId() != 0 {
		l.ownIDs = addIDs(addIDs(l.ownIDs, status.CellId), status.AliasIds...)
		l.formerIDs = addIDs(l.formerIDs, status.AncestorIds...)
	}
}

func (l *lineage) leaveCell() { l.ownIDs, l.formerIDs = nil, addIDs(l.formerIDs, l.ownIDs...) }

// isSuccessor reports whether the cell of status was restored from the pool's cell or from a former one, and is not
// a former one.
func (l *lineage) isSuccessor(status *wire.GatewayStatus) bool {
	isFormer := slices.Contains(l.formerIDs, status.GetCellId()) || haveCommonID(l.formerIDs, status.GetAliasIds())
	ancestorIDs := status.GetAncestorIds()
	return !isFormer && (haveCommonID(l.ownIDs, ancestorIDs) || haveCommonID(l.formerIDs, ancestorIDs))
}

func addIDs(ids []uint64, addedIDs ...uint64) []uint64 {
	for _, id := range addedIDs {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func haveCommonID(a, b []uint64) bool {
	return slices.ContainsFunc(a, func(id uint64) bool { return slices.Contains(b, id) })
}

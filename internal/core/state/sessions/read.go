package sessions

import (
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Describe omits the locks and the files of s.
func (t *Table) Describe(s *Session) *wire.SessionInfo {
	return &wire.SessionInfo{
		Id: s.ID, LeaseMs: uint32(s.leaseMs), RemainingMs: (s.Deadline - t.tx.Header.LeaseClock).Milliseconds(),
		Name: string(t.GetName(s)), Principal: string(t.GetPrincipal(s)),
		Revoked: s.IsRevoked, CreatedAtUnixUs: s.createdAtUnixUs, HeldLockCount: s.HeldCount,
	}
}

// ReadIDs returns up to maxCount IDs from firstID on. A session has two records, so a lost one shows.
func ReadIDs(view kv.Reader, firstID uint64, maxCount int) ([]uint64, error) {
	var idsByKind [2][]uint64
	for index, kind := range [...]byte{codec.KindSession, codec.KindSessionLease} {
		err := kv.ScanRange(view, codec.BuildNumberKey(nil, kind, firstID), []byte{kind + 1},
			func(key, _ []byte) (bool, error) {
				idsByKind[index] = append(idsByKind[index], codec.ParseKeyNumber(key, 0))
				return len(idsByKind[index]) < maxCount, nil
			})
		if err != nil {
			return nil, err
		}
	}
	if !slices.Equal(idsByKind[0], idsByKind[1]) {
		return nil, fmt.Errorf("%w: the sessions and the leases from ID %d on differ", kv.ErrCorrupt, firstID)
	}
	return idsByKind[0], nil
}

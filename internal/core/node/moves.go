package node

import (
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// clientMoveRetention is how long the status names a reason for which this member has sent clients away.
const clientMoveRetention = 10 * time.Minute

// clientMoves holds the latest time of each such reason, or 0.
type clientMoves struct {
	laggedAt, shedAt, referredAt time.Duration
	// peakShedFraction and referredFraction belong to shedAt and referredAt.
	peakShedFraction, referredFraction float64
	// awaitsPromotion is set from the start as a standby member until the member serves. Until then it has no clients.
	awaitsPromotion bool
}

func (m *clientMoves) recordShedding(fraction float64, now time.Duration) {
	if now > m.shedAt+slownessRetention {
		m.peakShedFraction = 0
	}
	m.shedAt, m.peakShedFraction = now, max(m.peakShedFraction, fraction)
}

// ListClientMoves returns the recent reasons for which this member has sent clients to other members.
func (n *Node) ListClientMoves() (moves []*wire.Move) {
	addMove := func(movedAt time.Duration, format string, arguments ...any) {
		if age := n.now - movedAt; movedAt != 0 && age < clientMoveRetention {
			moves = append(moves, &wire.Move{AgeMs: uint64(age.Milliseconds()), Reason: fmt.Sprintf(format, arguments...)})
		}
	}
	m := &n.clientMoves
	addMove(m.laggedAt, "asked its clients to leave, because it lagged behind the log")
	addMove(m.shedAt, "asked up to %.0f%% of its clients to leave, because it was much slower than the median member",
		100*m.peakShedFraction)
	addMove(m.referredAt, "referred %.0f%% of its clients to backups that had fewer", 100*m.referredFraction)
	return moves
}

package frontend

import (
	"time"

	"github.com/rookline/lockcell/internal/core/gateway"
)

// inputRecord says that connection was read at readAt.
type inputRecord struct {
	connection *connection
	readAt     time.Duration
}

// restoreDelayedAcknowledgements finds the connections whose input the kernel has acknowledged by itself. It would
// acknowledge their next packet at once too, so the probe that follows a late request would cost two packets.
// See journal/measurements/packet-counts.md.
func (l *socketLoop) restoreDelayedAcknowledgements() {
	expiredCount := 0
	for _, record := range l.recentInputs {
		age := l.now - record.readAt
		if age < gateway.MinAcknowledgementDelay {
			break
		}
		if record.connection.flushedAt < record.readAt {
			record.connection.socket.DelayAcknowledgements()
		}
		if age >= gateway.MaxAcknowledgementDelay {
			expiredCount++
		}
	}
	clear(l.recentInputs[:expiredCount])
	l.recentInputs = l.recentInputs[expiredCount:]
}

package replica

import (
	"slices"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// pendingRead is a gateway's latest request for a read index. Its reply answers the earlier ones too.
type pendingRead struct {
	peer    string
	request *peerwire.ReadIndex
}

func (c *Core) enqueueRead(peer string, request *peerwire.ReadIndex) {
	c.RecordActivity()
	index := slices.IndexFunc(c.reads, func(read pendingRead) bool { return read.peer == peer })
	if index < 0 {
		c.reads = append(c.reads, pendingRead{peer, request})
		return
	}
	queued := c.reads[index].request
	if queued.GatewayNonce != request.GatewayNonce || queued.Sequence < request.Sequence {
		c.reads[index].request = request
	}
}

func (c *Core) answerReads() {
	if c.primary != nil && (c.primary.isDisputed || c.avoidsOwnState()) {
		return
	}
	c.reads = slices.DeleteFunc(c.reads, func(read pendingRead) bool {
		reply := c.AnswerRead(read.request)
		if reply != nil {
			c.effects.Send(read.peer, &peerwire.PeerMessage{CellId: c.CellID(), ReadIndexReply: reply})
		}
		return reply != nil
	})
}

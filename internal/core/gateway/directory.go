package gateway

import "github.com/rookline/lockcell/internal/protocol/wire"

// directoryPushSlowdown spreads the push of a directory, which is never urgent, over this many times the duration of a status push.
const directoryPushSlowdown = 10

// SetDirectory publishes directory, which must be immutable, to the clients.
func (g *Gateway) SetDirectory(directory *wire.MemberDirectory) {
	if g.unpushedCount == 0 {
		g.pushSlowdown, g.nextPushAt = directoryPushSlowdown, g.now
	}
	g.directory, g.unpushedCount = directory, len(g.connections)
}

func (g *Gateway) hasOutdatedDirectory(c *Client) bool {
	return c.sentDirectoryChecksum != g.directory.GetChecksum()
}

// takeUnsentDirectory returns the directory and records it as sent to c, or returns nil if c has it.
func (g *Gateway) takeUnsentDirectory(c *Client) *wire.MemberDirectory {
	if !g.hasOutdatedDirectory(c) {
		return nil
	}
	c.sentDirectoryChecksum = g.directory.GetChecksum()
	return g.directory.SelectUsable(c.Caller.GetOperator())
}

package replica

import (
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// formatUpgrade is what a primary knows about the upgrade of the state format. A member that has reported a format
// cannot return to an earlier release, which refuses its data directory.
type formatUpgrade struct {
	// supportedByName holds the latest report of each member in this term.
	supportedByName map[string]uint32
	proposedFormat  uint32
}

// getUpgradeFormat returns the value of wire.Entry.StateFormat: the newest format that all members support, or 0 if
// the state has it. Every entry requests the upgrade until the primary has applied one.
func (c *Core) getUpgradeFormat() uint32 {
	if c.position.Format == state.FormatVersion {
		return 0
	}
	format := uint32(state.FormatVersion)
	for _, member := range c.Membership().GetMembers() {
		format = min(format, c.getSupportedFormat(member.Name))
	}
	if format <= c.position.Format {
		return 0
	}
	return format
}

func (c *Core) getSupportedFormat(memberName string) uint32 {
	if memberName == c.options.Name {
		return state.FormatVersion
	}
	return max(c.primary.upgrade.supportedByName[memberName], wire.CommonStateFormat)
}

// isUpgradeDue makes the primary of an idle cell propose one entry for the upgrade.
func (c *Core) isUpgradeDue() bool { return c.getUpgradeFormat() > c.primary.upgrade.proposedFormat }

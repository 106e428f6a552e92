package replica

import "github.com/rookline/lockcell/internal/core/state"

// getUpgradeFormat returns the value of wire.Entry.StateFormat. Every entry requests the upgrade until
// the primary has applied one, so no command that it proposes runs under the rules of an older format.
func (c *Core) getUpgradeFormat() uint32 {
	if c.position.Format < state.FormatVersion {
		return state.FormatVersion
	}
	return 0
}

// isUpgradeDue makes the primary of an idle cell propose one entry for the upgrade.
func (c *Core) isUpgradeDue() bool {
	return c.getUpgradeFormat() != 0 && c.primary.clock.stampedAtIndex == 0
}

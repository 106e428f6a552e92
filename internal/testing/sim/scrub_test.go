package sim

import (
	"testing"
	"time"
)

// The scrub that the backup's repair waits for fails, and the primary's damaged record is deleted afterwards.
func TestPeriodicScrubOfThePrimaryResumesARepair(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, damaged, damagedKey := hosts[0].getEngine(), hosts[1], []byte("f/extra")
		s.writeFile(damaged)
		hosts[2].kill()
		s.runFor(time.Second)
		batch := primary.disk.store.NewBatch()
		batch.Set(damagedKey, []byte{0, 0, 1, 0, 0})
		s.requireNoError(batch.Commit(primary.machine.Position().Index))
		s.requireTrue(damaged.damageFile(), "a file is damaged")
		s.stopWhen("the primary's scrub fails", func() bool { return primary.machine.Damage() != nil })

		batch = primary.disk.store.NewBatch()
		batch.Delete(damagedKey)
		s.requireNoError(batch.Commit(primary.machine.Position().Index))
		primary.RequestScrub(0)
		s.stopWhen("the primary's next scrub passes", func() bool { return primary.machine.Damage() == nil })
	})
}

package sim

import (
	"testing"
	"time"
)

// Each sync of the backup takes longer than the commit and election timeouts that the others derive from their own disks.
func TestBareMajorityWithASlowDiskKeepsCommitting(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
			killHosts(hosts[replicaCount/2+1:]...)
			hosts[1].extraWriteLatency = 5 * time.Second
			for range 3 {
				previousIndex := s.log.getLastIndex()
				for range 40 {
					s.sendOnce(hosts[0], s.newPutRequest(filePaths[0]))
					s.runFor(time.Second)
				}
				s.requireTrue(s.log.getLastIndex() > previousIndex || s.now < time.Minute, "entries commit once the latency is known")
			}
			hosts[1].extraWriteLatency = 0
		})
	}
}

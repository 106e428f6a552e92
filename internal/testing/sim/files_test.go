package sim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/disktest"
)

func TestFilesSurviveASnapshotAndAPowerLoss(t *testing.T) {
	chosen := newSettingsWithoutRetention(3)
	chosen.usesFiles = true
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		s.requireSnapshot(hosts[0], hosts[1])()
		s.stopAtNextTransition(stateSnapshotExtracted)
		cutPowerOfHosts(hosts...)
	})
}

func TestMissingSyncOfFilesIsCaught(t *testing.T) {
	for _, pathPart := range []string{"/log/", ".records"} {
		result := runScenario(*firstSeed, nil, func(s *simulation) {
			chosen := newSettings(3)
			chosen.usesFiles = true
			s.startCell(chosen)
			s.waitUntilHealthy()
			for _, h := range s.hosts {
				h.disk.survivingBlockPercent = 0 // Any other selection of blocks depends on the order of a map.
				h.disk.files.SetHook(func(operation disktest.Operation) error {
					if operation.IsSync && strings.Contains(operation.Path, pathPart) {
						return disktest.ErrSkipSync
					}
					return nil
				})
				s.writeFile(h)
				s.requireNoError(h.disk.flushState())
			}
			cutPowerOfHosts(s.hosts...)
			startHosts(s.hosts...)
			s.waitUntilHealthy()
		})
		require.NotNil(t, result.Violation, pathPart)
		require.Regexp(t, "incorrect recovery|corrupt", result.Violation.String(), pathPart)
	}
}

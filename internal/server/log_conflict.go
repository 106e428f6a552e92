package server

import (
	"strings"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (s *server) addConflictCondition(status *wire.ReplicaStatus) {
	current := s.engine.Load()
	if current == nil {
		return
	}
	if paths := current.directory.ConflictPaths(); len(paths) > 0 {
		status.AddCondition(wire.ConditionSeverity_WARNING, "writes_lost",
			"the cell was started on an old disk and has lost acknowledged writes, which %s holds: "+
				"save them with `lockcell backup extract`, then remove that directory", strings.Join(paths, ", "))
	}
}

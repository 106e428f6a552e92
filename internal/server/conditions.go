package server

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	checkInterval            = time.Second
	certificateWarningPeriod = 30 * 24 * time.Hour
)

// addConditions adds the conditions and addresses that the core does not know.
func (s *server) addConditions(status *wire.ReplicaStatus) {
	if machine := s.machine.Load(); machine != nil && status.Role != wire.RoleReplaced {
		position := machine.Position()
		status.StateFormat, status.Generation = position.Format, position.GetGeneration()
		machine.AddConditions(status)
	}
	if status.Standby == nil {
		addAddresses(status, s.service.GetHello().MemberDirectory)
	}
	addZoneCondition(status)
	s.addSubscribers(status)
	s.service.AddConditions(status)
	s.addDiskCondition(status)
	s.addConflictCondition(status)
	if err := s.mesh.CheckPeerReleases(); err != nil {
		severity := wire.ConditionSeverity_REFUSING
		if status.Ready {
			severity = wire.ConditionSeverity_WARNING
		}
		status.AddCondition(severity, "member_outdated", "%v", err)
	}
	s.metrics.latency.AddConditions(status)
	if credentials := s.config.Credentials; credentials != nil {
		addCertificateCondition(status, credentials.GetExpiryTime())
	}
}

func (s *server) addConflictCondition(status *wire.ReplicaStatus) {
	current := s.engine.Load()
	if current == nil {
		return
	}
	if paths := current.directory.ConflictPaths(); len(paths) > 0 {
		status.AddCondition(wire.ConditionSeverity_WARNING, "writes_lost",
			"the cell was started on an old disk or replaced, and may lack acknowledged writes that %s holds: "+
				"save them with `lockcell backup extract`, then remove that directory", strings.Join(paths, ", "))
	}
}

func addCertificateCondition(status *wire.ReplicaStatus, expiresAt time.Time) {
	const remedy = "replace the files of --tls-cert and --tls-key, which needs no restart"
	switch remaining, expiry := time.Until(expiresAt), expiresAt.UTC().Format(time.RFC3339); {
	case remaining < 0:
		status.AddCondition(wire.ConditionSeverity_REFUSING, "certificate_expired", "the certificate expired at %s, so new connections fail; %s", expiry, remedy)
	case remaining < certificateWarningPeriod:
		status.AddCondition(wire.ConditionSeverity_WARNING, "certificate_expiring", "the certificate expires at %s; %s", expiry, remedy)
	}
}

// runPeriodicChecks logs the beginning and the end of each condition, and releases the views that mirrors have abandoned.
func (s *server) runPeriodicChecks(ctx context.Context) {
	var previous []*wire.HealthCondition
	for clock.Sleep(ctx, checkInterval) == nil {
		if machine := s.machine.Load(); machine != nil {
			machine.ExpirePinnedViews(checkInterval)
		}
		current := s.getStatus().Conditions
		for _, condition := range subtractConditions(previous, current) {
			s.logger.Info("condition ended", "name", condition.Name)
		}
		for _, condition := range subtractConditions(current, previous) {
			s.logger.Warn("condition began", "name", condition.Name, "severity", condition.Severity.Name(), "message", condition.Message)
		}
		previous = current
	}
}

// subtractConditions returns the conditions whose names are not in excluded.
func subtractConditions(conditions, excluded []*wire.HealthCondition) []*wire.HealthCondition {
	return slices.DeleteFunc(slices.Clone(conditions), func(condition *wire.HealthCondition) bool {
		return slices.ContainsFunc(excluded, func(other *wire.HealthCondition) bool { return other.Name == condition.Name })
	})
}

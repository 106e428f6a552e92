package server

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/subscriber"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// spoolSpaceDivisor leaves most of the free space to the snapshot beside which a subscriber spools entries.
	spoolSpaceDivisor = 4
	// unknownSpaceSpoolBytes applies on a file system that does not report its free space.
	unknownSpaceSpoolBytes = 1 << 30
	// A gateway wakes its log writer once per logWakeupInterval or logWakeupBytes. No request waits for that log, and a
	// wake-up costs more than the write of a page.
	logWakeupInterval = 20 * time.Millisecond
	logWakeupBytes    = 256 << 10
)

// isSelfRegistered reports whether the process is a subscriber that no membership lists.
func (s *server) isSelfRegistered() bool {
	return s.config.startsAsSubscriber() || s.isFormerMember.Load()
}

// actsAsGateway reports whether the process behaves as with --role gateway.
func (s *server) actsAsGateway() bool { return s.config.Role == RoleGateway || s.isFormerMember.Load() }

// openSubscriber starts the core of a gateway or of a standby member.
func (e *engine) openSubscriber() (node.Attach, error) {
	s := e.server
	config, addresses := &s.config, s.directory.own
	voters := maps.Clone(config.Peers)
	delete(voters, config.Name)
	e.directory.EnlargeWriteBuffer() // No failover waits for the restart of a subscriber.
	if config.Role == RoleStandby {  // An earlier process may have left entries in the page cache.
		if err := e.directory.Log().Sync(); err != nil {
			return node.Attach{}, err
		}
	}
	return node.OpenSubscriber(e.directory, subscriber.Options{
		Name:           config.Name,
		Zone:           config.Zone,
		Voters:         voters,
		IsMember:       !s.isSelfRegistered(),
		IsFormerMember: s.isFormerMember.Load(),
		IsStandby:      config.Role == RoleStandby,
		IsRestricted:   config.Credentials.HasGatewayRole(),
		Timing:         config.Timing,
		PeerAddress:    config.Peers[config.Name],
		ClientAddress:  addresses.ClientAddress,
		HTTPAddress:    addresses.HttpAddress,
		MaxSpoolBytes:  cmp.Or(e.directory.MeasureSpace().FreeBytes/spoolSpaceDivisor, unknownSpaceSpoolBytes),
		Random:         newRandom(),
		Logger:         s.logger,
	}, e, config.Environment.ReadClock)
}

// logWakeup is the latest wake-up of a subscriber's log writer. It belongs to the loop.
type logWakeup struct {
	at time.Time
	// laterBytes is the size of the entries that have arrived since then.
	laterBytes int
}

// WriteLog implements node.SubscriberWorkers. The last writes before a pause can wait for maintenanceInterval.
func (e *engine) WriteLog(writes []subscriber.LogWrite) {
	e.subscriberLogInbox.PutWithoutWakeup(writes...)
	isDue := e.server.config.Role != RoleGateway || time.Since(e.logWakeup.at) >= logWakeupInterval
	for _, write := range writes {
		e.logWakeup.laterBytes += logstream.MeasureEntries(write.Entries...)
		isDue = isDue || write.RestartAfter != nil
	}
	if isDue || e.logWakeup.laterBytes >= logWakeupBytes {
		e.logWakeup = logWakeup{at: time.Now()}
		wakeup.Notify(e.subscriberLogInbox.Ready)
	}
}

// runSubscriberLogWriter is runLogWriter for a subscriber. A standby member syncs its log in each maintenanceInterval,
// and after each write while it is frozen.
func (e *engine) runSubscriberLogWriter() error {
	core, maintenanceTicker := e.replica.Subscriber, time.NewTicker(maintenanceInterval)
	defer maintenanceTicker.Stop()
	isStandby, isFrozen := e.server.config.Role == RoleStandby, replica.ReadIdentity(e.directory).GetPromotion() != nil
	for {
		var err error
		select {
		case <-e.subscriberLogInbox.Ready:
			writes := e.subscriberLogInbox.TakeAll(nil)
			err = subscriber.WriteLog(e.directory.Log(), writes)
			if err == nil && isFrozen {
				err = e.directory.Log().Sync()
			}
			if err == nil {
				// The acknowledgement shares a later round. One for each write would double the loop's wake-ups.
				e.server.inbox.PutWithoutWakeup(
					node.ReplicaFunc{Replica: e.replica, Run: func() { core.FinishWrite(writes) }},
				)
			}
		case <-e.snapshots.fetched:
			err = e.awaitInstallation()
		case <-maintenanceTicker.C:
			if e.subscriberLogInbox.PutWithoutWakeup() > 0 {
				wakeup.Notify(e.subscriberLogInbox.Ready)
			}
			if isStandby {
				if err := e.directory.Log().Sync(); err != nil {
					return err
				}
			}
			isCaughtUp, _ := callReplica(e, core.IsCaughtUp)
			err = e.maintainDirectory(maintenance{e.getTruncationLimits(), isCaughtUp})
		case <-e.ctx.Done():
			// The next start would discard a log that ends before the state.
			return subscriber.WriteLog(e.directory.Log(), e.subscriberLogInbox.TakeAll(nil))
		}
		if err != nil {
			return err
		}
	}
}

// addSubscribers adds the registered subscribers to the members in status.
func (s *server) addSubscribers(status *wire.ReplicaStatus) {
	machine := s.machine.Load()
	if machine == nil || len(status.Members) == 0 {
		return
	}
	listing := machine.GetSubscribers()
	if status.Standby != nil {
		status.Standby.RemovalCount = listing.StandbyRemovalCount
	}
	for _, listed := range listing.Subscribers {
		index := slices.IndexFunc(status.Members, func(m *wire.MemberStatus) bool { return m.Name == listed.Name })
		if index >= 0 && status.Members[index].GatewayOnly {
			status.Members[index].Parent, status.Members[index].LagMs = listed.Parent, listed.LagMs
		}
		if index >= 0 || listed.IsMember {
			continue
		}
		leaseClock := machine.Position().LeaseClock
		isReachable := !listed.HasMissedRenewal(leaseClock)
		status.Members = append(status.Members, &wire.MemberStatus{
			Name: listed.Name, Zone: listed.Zone, GatewayOnly: !listed.IsStandby, IsStandby: listed.IsStandby,
			Parent: listed.Parent, LagMs: uint32(min(listed.GetLag(leaseClock).Milliseconds(), math.MaxUint32)),
			PeerAddress: listed.PeerAddress, ClientAddress: listed.ClientAddress, HttpAddress: listed.HttpAddress,
			Reachable: isReachable, CaughtUp: isReachable && listed.IsReady, IsSelfRegistered: true,
		})
	}
}

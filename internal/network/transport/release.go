package transport

import (
	"fmt"
	"time"
)

// refusalLifetime spans several dials of a refused peer.
const refusalLifetime = 10 * time.Second

type releaseRefusal struct {
	err       error
	refusedAt time.Time
}

// refuseRelease returns the error for a dialer whose release cannot run beside this one, and records it.
func (m *Mesh) refuseRelease(peerName string) error {
	err := fmt.Errorf("member %q runs a release before 65b3af6, which cannot run beside this one; "+
		"upgrade the cell to 65b3af6 first, or start every member with this release", peerName)
	m.latestRefusal.Store(&releaseRefusal{err, time.Now()})
	return err
}

// CheckPeerReleases returns an error while a peer of an unsupported release dials this replica.
// Any goroutine may call it.
func (m *Mesh) CheckPeerReleases() error {
	if refusal := m.latestRefusal.Load(); refusal != nil && time.Since(refusal.refusedAt) < refusalLifetime {
		return refusal.err
	}
	return nil
}

package virtualtime

import (
	"net"
	"time"
)

// Environment is a network and a clock for the processes of one test that RunTest runs.
type Environment struct {
	Network
	bootedAt time.Time
}

// NewEnvironment must be called on virtual time.
func NewEnvironment() *Environment { return &Environment{bootedAt: time.Now().Add(-time.Hour)} }

// ReadClock replaces clock.Now, which reads the kernel's clock.
func (e *Environment) ReadClock() time.Duration { return time.Since(e.bootedAt) }

// RefreshAddress does nothing, because the network has no host names.
func (*Environment) RefreshAddress(string, net.Addr) {}

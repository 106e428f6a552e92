package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/slowdisk"
)

// The methods for the conditions that OpenRequest announces.
const (
	LimitDisk control.Method[LimitDiskRequest, control.Empty] = "Agent.LimitDisk"
	// SetEndpoints gives a machine with OpenRequest.NeedsShaper the addresses of all such machines.
	SetEndpoints control.Method[[]network.Endpoint, control.Empty] = "Agent.SetEndpoints"
)

// LimitDiskRequest replaces the limit of a replica's disk, which lasts across its restarts.
type LimitDiskRequest struct {
	Replica string
	Limit   slowdisk.Limit
}

func (s *service) LimitDisk(request LimitDiskRequest, _ *control.Empty) error {
	return s.useReplica(request.Replica, func(r *replica) error {
		if !r.run.request.NeedsDiskLimits {
			return errors.New("the run was opened without disk limits")
		}
		r.disk.SetLimit(request.Limit)
		return nil
	})
}

// checkPrivileges fails a run at its start, instead of at the step that this machine cannot execute.
func checkPrivileges(request *OpenRequest) error {
	if request.NeedsDiskLimits {
		if err := slowdisk.CheckSupport(); err != nil {
			return fmt.Errorf("limitdisk: %w", err)
		}
	}
	if !request.NeedsCPULimits {
		return nil
	}
	group, err := newCPUGroup(1)
	if err != nil {
		return fmt.Errorf("limitcpu: create a cgroup, which needs root or a delegated cgroup: %w", err)
	}
	return group.remove()
}

// openShaper returns the address of the machine, if the run needs a shaper.
func (r *run) openShaper(ctx context.Context) (netip.Addr, error) {
	if !r.request.NeedsShaper {
		return netip.Addr{}, nil
	}
	_, address, err := findRoute(ctx, net.JoinHostPort(r.request.Host, "1"))
	if err != nil {
		return address, fmt.Errorf("network nftables needs an IPv4 address for %s: %w", r.request.Host, err)
	}
	r.address = address
	r.shaper, err = network.NewShaper(address)
	return address, err
}

// SetEndpoints verifies that the members see this machine under its address, since a rule that matches no packet
// would let a run pass without its fault.
func (s *service) SetEndpoints(endpoints []network.Endpoint, _ *control.Empty) error {
	return s.useRun(func(r *run) error {
		for _, endpoint := range endpoints {
			if len(endpoint.PeerPorts) == 0 {
				continue
			}
			source, _, err := findRoute(s.ctx, netip.AddrPortFrom(endpoint.Address, 1).String())
			if err != nil {
				return err
			}
			if source != r.address {
				return fmt.Errorf("packets to %s have the source address %s, but the inventory gives %s",
					endpoint.Name, source, r.address)
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.endpoints = endpoints
		return nil
	})
}

func (r *run) setShaperRules(rules network.Rules) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.shaper == nil {
		return nil
	}
	return r.shaper.SetRules(rules, r.endpoints)
}

func (r *replica) takeDiskLimitUsage() history.Counters {
	operationCount, busyTime := r.disk.TakeUsage()
	return history.Counters{
		history.DiskOperations: operationCount,
		history.DiskBusyTime:   busyTime.Milliseconds(), history.DiskWaitTime: busyTime.Milliseconds(),
	}
}

// takeLinkLimitUsage may be called once the run has a replica.
func (r *run) takeLinkLimitUsage() history.Counters {
	if r.shaper == nil {
		return history.Counters{}
	}
	droppedCount, queueTime := r.shaper.TakeUsage()
	return history.Counters{history.DroppedPackets: droppedCount, history.SendQueueTime: queueTime.Milliseconds()}
}

func (r *run) closeShaper() error {
	if r.shaper == nil {
		return nil
	}
	return r.shaper.Close()
}

package agent

import (
	"context"
	"fmt"
	"net/netip"
	"regexp"

	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
)

const (
	// LoopbackHost is the host of every process in a run on one machine.
	LoopbackHost = "127.0.0.1"
	wildcardHost = "0.0.0.0"
)

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9:][A-Za-z0-9_.:-]{0,252}$`)

// ValidateHost accepts only a host name or an IP address, which is safe in a flag or configuration file.
func ValidateHost(host string) error {
	if !hostPattern.MatchString(host) {
		return fmt.Errorf("%q is not a host name or an IP address", host)
	}
	return nil
}

// IsLoopback reports whether other machines cannot reach host.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}

// assignAddresses sets r.listen, starts the proxy if the run needs one and returns the advertised addresses.
func (r *replica) assignAddresses(ctx context.Context, name string) (system.Member, error) {
	request := &r.run.request
	r.listen = system.Member{Name: name, Host: wildcardHost}
	if IsLoopback(request.Host) {
		r.listen.Host = request.Host
	}
	if err := r.run.reservePorts(&r.listen.PeerPort, &r.listen.AuxiliaryPort, &r.listen.ClientPort, &r.listen.HTTPPort); err != nil {
		return system.Member{}, err
	}
	advertised := r.listen
	advertised.Host = request.Host
	if request.Network != script.NetworkProxy {
		return advertised, nil
	}
	proxiedPorts := []*int{&advertised.PeerPort}
	if request.HasClientFaults {
		proxiedPorts = append(proxiedPorts, &advertised.ClientPort, &advertised.HTTPPort)
	}
	if err := r.run.reservePorts(proxiedPorts...); err != nil {
		return system.Member{}, err
	}
	return advertised, r.startProxy(ctx, advertised)
}

func (r *run) reservePorts(ports ...*int) (err error) {
	for _, port := range ports {
		if *port, err = r.ports.Reserve(); err != nil {
			return err
		}
	}
	return nil
}

// getLocalAddresses returns the addresses at which this machine reaches the replica despite network faults.
func (r *replica) getLocalAddresses() system.Member {
	local := r.listen
	if local.Host == wildcardHost {
		local.Host = LoopbackHost
	}
	return local
}

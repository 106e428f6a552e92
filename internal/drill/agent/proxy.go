package agent

import (
	"context"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/network/localuser"
)

// The methods of a proxy process. openProxy returns before any other call is made.
const (
	openProxy     control.Method[ProxyConfig, control.Empty]   = "Proxy.Open"
	setProxyRules control.Method[network.Rules, control.Empty] = "Proxy.SetRules"
)

// ProxyConfig is sent by an agent to its proxy process, which forwards each port of Listen that
// differs from the corresponding port of Backend.
type ProxyConfig struct {
	System          string
	Listen, Backend system.Member
	ReadsZones      bool
}

// startProxy starts one process for each replica, because the connections of a full-size drill
// exceed the descriptor limit of a single process.
func (r *replica) startProxy(ctx context.Context, advertised system.Member) (err error) {
	if r.proxy, err = r.run.startChild(ProxyCommand, r.listen.Name+"-proxy"); err != nil {
		return err
	}
	config := ProxyConfig{System: r.run.system.Name(), Listen: advertised, Backend: r.getLocalAddresses()}
	config.Listen.Host, config.ReadsZones = r.listen.Host, r.run.request.AnnouncesZones
	_, err = callChild(ctx, r.proxy, openProxy, config)
	return err
}

// zoneDriver is the driver of the workers of one zone.
type zoneDriver struct {
	workload.Driver
	zone string
	// announcesZone is set if all connections lead to proxies with ReadsZones.
	announcesZone bool
}

func (d zoneDriver) Connect(ctx context.Context, config workload.ClientConfig) (workload.Client, error) {
	config.Zone = d.zone
	if !d.announcesZone {
		return d.Driver.Connect(ctx, config)
	}
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		if err := network.AnnounceZone(conn, d.zone); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		return conn, nil
	}
	return d.Driver.Connect(ctx, config)
}

// RunProxyProcess is the main function of ProxyCommand.
func RunProxyProcess(ctx context.Context, systems []system.System) error {
	group, ctx := errgroup.WithContext(ctx)
	ctx, conn, err := connectToParent(ctx)
	if err != nil {
		return err
	}
	group.Go(func() error { return conn.Serve("Proxy", &proxyService{ctx: ctx, group: group, systems: systems}) })
	return group.Wait()
}

type proxyService struct {
	ctx     context.Context
	group   *errgroup.Group
	systems []system.System
	proxy   *network.Proxy
}

func (p *proxyService) Open(config ProxyConfig, _ *control.Empty) error {
	selected, err := system.Find(p.systems, config.System)
	if err != nil {
		return err
	}
	identifier, isSupported := selected.(system.PeerIdentifier)
	if !isSupported {
		return fmt.Errorf("system %s does not support the proxy", config.System)
	}
	listen, backend := config.Listen, config.Backend
	p.proxy = network.NewProxy(listen.Name)
	// The replica sees only the proxy's user, so the proxy checks users as the replica would.
	var users *localuser.Checker
	if IsLoopback(listen.Host) {
		users, _ = localuser.NewChecker() // After an error the replica runs with --insecure too.
	}
	backendPorts := map[int]int{listen.PeerPort: backend.PeerPort, listen.ClientPort: backend.ClientPort, listen.HTTPPort: backend.HTTPPort}
	for port, backendPort := range backendPorts {
		if port == backendPort {
			continue
		}
		listener, err := net.Listen("tcp", listen.FormatAddress(port))
		if err != nil {
			return err
		}
		listener = users.RestrictListener(listener)
		readSource := network.ReadClientSource
		if port == listen.PeerPort {
			readSource = identifier.ReadPeerName
		} else if config.ReadsZones {
			readSource = network.ReadClientZone
		}
		p.group.Go(func() error { return p.proxy.Serve(p.ctx, listener, backend.FormatAddress(backendPort), readSource) })
	}
	return nil
}

func (p *proxyService) SetRules(rules network.Rules, _ *control.Empty) error {
	p.proxy.SetRules(rules)
	return nil
}

package script

import "strings"

const (
	serveOptionPrefix     = "serve."
	maxWorkerProcessCount = 256
)

// MaxZoneCount limits the zones of a run.
const MaxZoneCount = 32

// Values of Settings.Network.
const (
	NetworkProxy    = "proxy"
	NetworkNftables = "nftables"
)

// Values of Settings.Endpoints.
const (
	EndpointsGateways = "gateways"
	EndpointsReplicas = "replicas"
	EndpointsAll      = "all"
)

// Settings are the variables that configure the run itself. Zero values select the defaults.
type Settings struct {
	// UsesTLS is the variable tls.
	UsesTLS bool
	// Network is the variable network: the mechanism that injects network faults.
	Network string
	// GatewayCount is the variable gateways: the gateway-only members that startnodes adds.
	GatewayCount int
	// Endpoints is the variable endpoints: the members with which workers are configured.
	Endpoints string
	// WorkerProcessCount is the variable worker_processes: the processes on each worker machine.
	WorkerProcessCount int
	// ZoneCount is the variable zones. WorkerZoneCount, the variable worker_zones, keeps the workers in the first ones.
	ZoneCount, WorkerZoneCount int
	// ServeOptions holds the variables serve.OPTION by OPTION. The system under test validates them.
	ServeOptions map[string]string
}

var settingParsers = map[string]func(*Settings, argument){
	"tls":          func(s *Settings, a argument) { s.UsesTLS = a.parseChoice("true", "false") == "true" },
	"network":      func(s *Settings, a argument) { s.Network = a.parseChoice(NetworkProxy, NetworkNftables) },
	"gateways":     func(s *Settings, a argument) { s.GatewayCount = a.parseInteger(0, maxReplicaCount) },
	"zones":        func(s *Settings, a argument) { s.ZoneCount = a.parseInteger(1, MaxZoneCount) },
	"worker_zones": func(s *Settings, a argument) { s.WorkerZoneCount = a.parseInteger(1, MaxZoneCount) },
	"endpoints": func(s *Settings, a argument) {
		s.Endpoints = a.parseChoice(EndpointsGateways, EndpointsReplicas, EndpointsAll)
	},
	"worker_processes": func(s *Settings, a argument) { s.WorkerProcessCount = a.parseInteger(1, maxWorkerProcessCount) },
}

func isSetting(name string) bool {
	return settingParsers[name] != nil || strings.HasPrefix(name, serveOptionPrefix)
}

// apply stores the variable if it is a setting.
func (s *Settings) apply(name, value string) error {
	if option, isOption := strings.CutPrefix(name, serveOptionPrefix); isOption {
		if s.ServeOptions == nil {
			s.ServeOptions = map[string]string{}
		}
		s.ServeOptions[option] = value
	}
	var a arguments
	if parse, exists := settingParsers[name]; exists {
		parse(s, argument{&a, name, value})
	}
	return a.err
}

// Package lockcellsystem makes lockcell the system under test of a drill.
package lockcellsystem

import (
	"crypto/tls"
	"io"
	"net"
	"strconv"

	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/drill/workload/lockcelldriver"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// System implements system.System and system.PeerIdentifier.
type System struct{}

// Name implements system.System.
func (System) Name() string { return system.Lockcell }

// ValidateOptions implements system.System.
func (System) ValidateOptions(options map[string]string, _ bool) error {
	return applyOptions(&localcell.ProcessConfig{}, options)
}

// BuildProcess implements system.System.
func (System) BuildProcess(launch system.Launch) (localcell.ProcessConfig, error) {
	var peers []string
	for index, member := range launch.Members {
		if !member.IsGatewayOnly && !member.IsStandby || index == launch.Index {
			peers = append(peers, member.Name+"="+member.FormatAddress(member.PeerPort))
		}
	}
	listen := launch.Listen
	arguments := localcell.BuildServeArguments(listen.Name, launch.DataDirectory, localcell.Addresses{
		PeerAddress:   listen.FormatAddress(listen.PeerPort),
		ClientAddress: listen.FormatAddress(listen.ClientPort),
		HTTPAddress:   listen.FormatAddress(listen.HTTPPort),
	}, peers)
	if files := launch.TLS; files.CA != "" {
		arguments = append(arguments, "--tls-ca="+files.CA, "--tls-cert="+files.Certificate, "--tls-key="+files.Key)
	} else if net.ParseIP(listen.Host).IsUnspecified() {
		arguments = append(arguments, "--insecure")
	}
	if launch.NeedsProfiling {
		arguments = append(arguments, "--listen-debug="+formatDebugAddress(listen))
	}
	config := localcell.ProcessConfig{Executable: launch.Executable, Arguments: arguments}
	// Workers must reach the member through its proxy. Unlike flags, these variables do not stop an earlier release from starting.
	member := launch.Members[launch.Index]
	config.Environment = append(config.Environment,
		"LOCKCELL_ADVERTISE_CLIENT="+member.FormatAddress(member.ClientPort), "LOCKCELL_ADVERTISE_HTTP="+member.FormatAddress(member.HTTPPort))
	config.Environment = append(config.Environment, "LOCKCELL_ZONE="+member.Zone)
	if member.IsGatewayOnly {
		config.Environment = append(config.Environment, "LOCKCELL_ROLE=gateway")
	} else if member.IsStandby {
		config.Environment = append(config.Environment, "LOCKCELL_ROLE=standby")
	}
	err := applyOptions(&config, launch.Options)
	return config, err
}

func formatDebugAddress(replica system.Member) string {
	return "127.0.0.1:" + strconv.Itoa(replica.AuxiliaryPort)
}

// NewDriver implements system.System.
func (System) NewDriver(worker system.TLSFiles, _ map[string]string) (workload.Driver, error) {
	return lockcelldriver.New(worker.CA, worker.Certificate, worker.Key)
}

func loadClientConfig(files system.TLSFiles) (*tls.Config, error) {
	if files.CA == "" {
		return nil, nil
	}
	credentials, err := pki.Load(pki.Files{CA: files.CA, Certificate: files.Certificate, Key: files.Key})
	if err != nil {
		return nil, err
	}
	return credentials.ClientConfig(), nil
}

// ReadPeerName implements system.PeerIdentifier.
func (System) ReadPeerName(connection io.Reader) (string, error) {
	preamble, err := transport.ReadPreamble(connection)
	return preamble.From, err
}

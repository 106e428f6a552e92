package echo

import (
	"context"
	"net"
	"os"

	"github.com/rookline/lockcell/bench/internal/options"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// System implements system.System. Its clients do not fail over, so it runs without replica faults.
type System struct{}

// Name implements system.System.
func (System) Name() string { return "echo" }

// ValidateOptions implements system.System.
func (System) ValidateOptions(overrides map[string]string, usesTLS bool) error {
	return options.Definitions{}.Validate(overrides, usesTLS)
}

// BuildProcess implements system.System. The runner needs a primary, so the first server also listens
// on its HTTP port, which marks it as one.
func (System) BuildProcess(launch system.Launch) (localcell.ProcessConfig, error) {
	executable, err := os.Executable()
	arguments := []string{ServerCommand, launch.Listen.FormatAddress(launch.Listen.ClientPort)}
	if launch.Index == 0 {
		arguments = append(arguments, launch.Listen.FormatAddress(launch.Listen.HTTPPort))
	}
	return localcell.ProcessConfig{Executable: executable, Arguments: arguments}, err
}

// NewAdmin implements system.System.
func (System) NewAdmin(replica system.Member, _ system.TLSFiles) (system.Admin, error) {
	return admin{replica}, nil
}

// NewDriver implements system.System.
func (System) NewDriver(system.TLSFiles, map[string]string) (workload.Driver, error) {
	return driver{}, nil
}

type admin struct{ member system.Member }

func (a admin) GetStatus(ctx context.Context) (system.Status, error) {
	if err := a.checkPort(ctx, a.member.ClientPort); err != nil {
		return system.Status{}, err
	}
	return system.Status{IsReady: true, IsPrimary: a.checkPort(ctx, a.member.HTTPPort) == nil, Term: 1}, nil
}

func (a admin) checkPort(ctx context.Context, port int) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", a.member.FormatAddress(port))
	if err != nil {
		return err
	}
	return connection.Close()
}

func (admin) Initialize(context.Context, string, []string) error { return nil }

func (admin) Close() error { return nil }

package runner

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/report"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/network/localuser"
	"github.com/rookline/lockcell/internal/network/pki"
)

const defaultPrefix = "/drill"

// plan holds what the whole script needs, determined before anything starts.
type plan struct {
	// open is the request for every agent, except for what buildOpenRequest changes.
	open agent.OpenRequest
	// taskPrefix is the directory of the emulated workers. open.Prefix, to which workers get access, contains it.
	taskPrefix           string
	hasTasks, hasCommand bool
	// authority is nil for a cell without TLS.
	authority                                *pki.KeyPair
	replicaCount, standbyCount, gatewayCount int
	// workerZones are the first of zones.
	zones, workerZones zoneList
	// shapesMembers and shapesWorkers say whose packets network nftables must delay or limit.
	shapesMembers, shapesWorkers bool
	// distinguishesZones is true if a network fault depends on the zone of a worker.
	distinguishesZones bool
	// peakClientCount is the largest number of clients at one time; 0 if the script has no load.
	peakClientCount int
	needsSavedDisks bool
	timerNames      []string
	expectations    []history.Expectation
}

func newPlan(config *Config) (*plan, error) {
	p := &plan{taskPrefix: defaultPrefix, open: agent.OpenRequest{
		ProtocolVersion: agent.ProtocolVersion, System: config.System.Name(), Prefix: defaultPrefix,
		ServeOptions: config.Script.Settings.ServeOptions,
	}}
	p.gatewayCount, p.standbyCount = config.Script.GatewayCount, config.Script.StandbyCount
	if p.gatewayCount+p.standbyCount > 0 && config.System.Name() != system.Lockcell {
		return nil, fmt.Errorf("system %s has no gateway-only or standby members", config.System.Name())
	}
	if config.Script.Settings.GatewayCount > p.gatewayCount {
		return nil, fmt.Errorf("%s: the variable gateways needs a startnodes step", config.Script.Name)
	}
	if err := p.addZones(config); err != nil {
		return nil, err
	}
	for step := range config.Script.AllSteps() {
		p.addCommand(step.Command)
		err := cmp.Or(checkExternalCommand(config.ExternalCell, step.Command), p.checkZones(step.Command))
		if err != nil {
			return nil, config.Script.WrapError(step.Line, err)
		}
	}
	if err := cmp.Or(p.selectNetwork(config), p.checkUserCommand(config)); err != nil {
		return nil, err
	}
	p.countClients(config.Script.Steps, 0)
	if err := p.addExpectations(config.Script); err != nil {
		return nil, err
	}
	if config.Inventory != nil {
		if err := config.Inventory.checkPlan(p); err != nil {
			return nil, err
		}
	}
	if config.ExternalCell != nil {
		p.taskPrefix = defaultPrefix + "/" + strings.ToLower(rand.Text()[:12])
		return p, nil
	}
	return p, p.configureCell(config)
}

func (p *plan) addCommand(command any) {
	switch command := command.(type) {
	case script.StartNodes:
		p.replicaCount = command.Count
	case script.RunTask:
		p.hasTasks = true
		p.open.HasBystander = p.open.HasBystander || command.Task.IsBystander
	case script.RunCommand:
		p.hasCommand, p.open.Prefix = true, "/"
	case script.StartTimer:
		p.timerNames = append(p.timerNames, command.Name)
	case script.ProfileNode:
		p.open.NeedsProfiling = true
	case script.ReviveNode:
		p.needsSavedDisks = p.needsSavedDisks || command.Disk == script.DiskOld || command.Disk == script.DiskRollback
	case script.LimitCPU:
		p.open.NeedsCPULimits = p.open.NeedsCPULimits || command.Percent > 0
	case script.LimitDisk:
		p.open.NeedsDiskLimits = true
	}
}

// checkUserCommand requires config.Command to be executable if, and only if, the script runs it.
func (p *plan) checkUserCommand(config *Config) error {
	for step := range config.Script.AllSteps() {
		_, isCommand := step.Command.(script.RunCommand)
		switch fault, _ := step.Command.(script.FaultWorkers); {
		case (isCommand || fault.SelectsOnlyCopies) && len(config.Command) == 0:
			return config.Script.WrapError(step.Line, errors.New(`this step needs a command: add "-- COMMAND" after the script and the flags`))
		case fault.Kind == workload.FaultDisconnect && !p.hasTasks:
			return config.Script.WrapError(step.Line, errors.New(`disconnectworkers does not apply to a command: use "partition TARGETS clients=cut"`))
		}
	}
	if len(config.Command) == 0 {
		return nil
	}
	if !p.hasCommand {
		return fmt.Errorf(`%s has no "spawn command N" or "do command N" step that would run %q`, config.Script.Name, config.Command[0])
	}
	_, err := exec.LookPath(config.Command[0])
	return err
}

func checkExternalCommand(cell *ExternalCell, command any) error {
	if cell == nil {
		return nil
	}
	switch command := command.(type) {
	case script.RunTask:
		if command.Task.Protocol == workload.ProtocolHTTP && cell.Replicas[0].HTTPAddress == "" {
			return errors.New("protocol=http on an existing cell needs --http-endpoints")
		}
	case script.RunCommand, script.Join, script.PreloadFiles, script.FaultWorkers, script.ChangeGroups, script.Burst,
		script.Repeat, script.Choose, script.Wait, script.StartTimer, script.StopTimer:
	default:
		return errors.New("this step acts on replicas, which a drill with --existing-cell does not control")
	}
	return nil
}

// countClients updates peakClientCount and returns the number of background clients after steps.
func (p *plan) countClients(steps []script.Step, backgroundCount int) int {
	const maxCount = 1 << 30
	for _, step := range steps {
		switch command := step.Command.(type) {
		case script.PreloadFiles:
			p.peakClientCount = max(p.peakClientCount, 1)
		case script.RunTask:
			clientCount := command.Task.WorkerCount
			if command.Task.ClientPerSession {
				clientCount = command.Task.SessionCount
			}
			if p.peakClientCount = max(p.peakClientCount, backgroundCount+clientCount); command.IsBackground {
				backgroundCount += clientCount
			}
		case script.Join:
			backgroundCount = 0
		case script.Repeat:
			afterCount := p.countClients(command.Body, backgroundCount)
			if !slices.ContainsFunc(command.Body, func(inner script.Step) bool { return inner.Command == script.Join{} }) {
				afterCount = min(afterCount+max(0, afterCount-backgroundCount)*max(0, command.Count-1), maxCount)
			}
			backgroundCount, p.peakClientCount = afterCount, max(p.peakClientCount, afterCount)
		case script.Choose:
			beforeCount := backgroundCount
			for _, branch := range command.Branches {
				backgroundCount = max(backgroundCount, p.countClients(branch, beforeCount))
			}
		}
	}
	return backgroundCount
}

func (p *plan) addExpectations(drill *script.Script) error {
	for _, parsed := range drill.Expectations {
		expectation := parsed.Expectation
		expectation.Location = fmt.Sprintf("%s:%d", drill.Name, parsed.Line)
		if err := report.ValidateExpectation(expectation, p.timerNames); err != nil {
			return drill.WrapError(parsed.Line, err)
		}
		p.expectations = append(p.expectations, expectation)
	}
	return nil
}

// configureCell validates the settings of a cell that the script starts. Unless the variable tls
// says otherwise, a lockcell cell uses TLS if other machines can reach it, or if it cannot exclude other local users.
func (p *plan) configureCell(config *Config) error {
	if p.replicaCount == 0 {
		for step := range config.Script.AllSteps() {
			switch step.Command.(type) {
			case script.RunTask, script.RunCommand, script.PreloadFiles, script.WaitPrimary, script.WaitHealthy:
				return config.Script.WrapError(step.Line, errors.New("this step needs a cell: add a startnodes step, or pass --existing-cell"))
			}
		}
	}
	usesTLS := config.Script.Settings.UsesTLS
	if _, isSet := config.Script.Variables["tls"]; !isSet && config.System.Name() == system.Lockcell {
		usesTLS = localuser.CheckSupport() != nil || p.usesNamespaces(config) ||
			config.Inventory != nil && slices.ContainsFunc(config.Inventory.Machines, func(m InventoryMachine) bool { return !agent.IsLoopback(m.Host) })
	}
	if err := config.System.ValidateOptions(p.open.ServeOptions, usesTLS); err != nil {
		return fmt.Errorf("%s: %w", config.Script.Name, err)
	}
	if !usesTLS {
		return nil
	}
	authority, err := pki.CreateAuthority("lockcell drill", 0)
	p.authority = &authority
	return err
}

// issueCredentials returns the zero value for a cell without TLS.
func (p *plan) issueCredentials(name string, role pki.Role, hosts ...string) (agent.Credentials, error) {
	if p.authority == nil {
		return agent.Credentials{}, nil
	}
	pair, err := pki.IssueCertificate(*p.authority, pki.CertificateRequest{Name: name, Role: role, Hosts: hosts})
	return agent.Credentials{CA: p.authority.CertificatePEM, KeyPair: pair}, err
}

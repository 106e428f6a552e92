package runner

import (
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/textfile"
)

const maxMachineCount = 10_000

var (
	rangePattern      = regexp.MustCompile(`^(.*)\{(\d{1,9})\.\.(\d{1,9})\}(.*)$`)
	zoneOptionPattern = regexp.MustCompile(`\szone\s*=\s*`)
	zoneNamePattern   = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,62}$`)
)

// Inventory lists the machines of a run. Each of them runs an agent.
type Inventory struct {
	Name     string
	Machines []InventoryMachine
	// Network is the default of the script variable network.
	Network string
	// Zones lists the zones of the machines, in the order of their first use.
	Zones []string

	indexByAddress map[string]int
}

// InventoryMachine is one agent and what it runs.
type InventoryMachine struct {
	// Address is the HOST:PORT of the agent.
	Address, Host                        string
	HasReplicas, HasWorkers, HasGateways bool
	// Zone is empty if the inventory names no zones.
	Zone string
}

// ParseInventory reads lines of the forms "ROLE[,ROLE] ADDRESS... [zone=NAME]" and "network MECHANISM".
// name appears in errors.
func ParseInventory(name string, source io.Reader) (*Inventory, error) {
	lines, err := textfile.ReadLines(name, source)
	if err != nil {
		return nil, err
	}
	inventory := &Inventory{Name: name, indexByAddress: map[string]int{}}
	for _, line := range lines {
		if err := inventory.parseLine(strings.ToLower(line.Text)); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", name, line.Number, err)
		}
	}
	if len(inventory.Machines) == 0 {
		return nil, fmt.Errorf("%s: the inventory lists no machine", name)
	}
	return inventory, nil
}

func (i *Inventory) parseLine(text string) error {
	words := strings.Fields(text)
	if words[0] == "network" {
		if i.Network != "" || len(words) != 2 || words[1] != script.NetworkProxy && words[1] != script.NetworkNftables {
			return errors.New(`expected one line "network proxy" or "network nftables"`)
		}
		i.Network = words[1]
		return nil
	}
	text, zone, err := i.cutZone(text)
	if err != nil {
		return err
	}
	words = strings.Fields(text)
	if len(words) == 1 {
		return fmt.Errorf("%q is incomplete: expected replica, gateway or worker, followed by HOST[:PORT]", words[0])
	}
	for _, pattern := range words[1:] {
		addresses, err := expandRange(pattern)
		if err != nil {
			return err
		}
		for _, address := range addresses {
			if err := i.addMachine(address, zone, strings.Split(words[0], ",")); err != nil {
				return err
			}
		}
	}
	return nil
}

// cutZone removes zone=NAME from the end of a line of machines, and adds the zone to i.Zones.
func (i *Inventory) cutZone(text string) (rest, zone string, err error) {
	parts := zoneOptionPattern.Split(text, 2)
	hasZone := len(parts) == 2
	if len(i.Machines) > 0 && hasZone != (len(i.Zones) > 0) {
		return "", "", errors.New("either every line of machines ends in zone=NAME, or none")
	}
	if !hasZone {
		return text, "", nil
	}
	zone = strings.TrimSpace(parts[1])
	if !zoneNamePattern.MatchString(zone) {
		return "", "", fmt.Errorf(
			"zone is %q, expected up to 63 letters, digits, underscores and hyphens at the end of the line", zone)
	}
	if !slices.Contains(i.Zones, zone) {
		i.Zones = append(i.Zones, zone)
	}
	if len(i.Zones) > script.MaxZoneCount {
		return "", "", fmt.Errorf("the inventory exceeds the limit of %d zones", script.MaxZoneCount)
	}
	return parts[0], zone, nil
}

// expandRange expands one {FIRST..LAST} in pattern. FIRST gives the minimum number of digits.
func expandRange(pattern string) ([]string, error) {
	match := rangePattern.FindStringSubmatch(pattern)
	if match == nil {
		return []string{pattern}, nil
	}
	first, _ := strconv.Atoi(match[2]) // the pattern admits only valid numbers
	last, _ := strconv.Atoi(match[3])
	if last < first || last-first >= maxMachineCount {
		return nil, fmt.Errorf("the range in %q must have 1 to %d values", pattern, maxMachineCount)
	}
	var addresses []string
	for number := first; number <= last; number++ {
		addresses = append(addresses, fmt.Sprintf("%s%0*d%s", match[1], len(match[2]), number, match[4]))
	}
	return addresses, nil
}

func (i *Inventory) addMachine(address, zone string, roles []string) error {
	if !strings.Contains(address, ":") || strings.HasSuffix(address, "]") {
		address += ":" + strconv.Itoa(agent.DefaultPort)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("the port of %q is not between 1 and 65535", address)
	}
	if err := agent.ValidateHost(host); err != nil {
		return err
	}
	index, exists := i.indexByAddress[address]
	if !exists {
		if index = len(i.Machines); index == maxMachineCount {
			return fmt.Errorf("the inventory exceeds the limit of %d machines", maxMachineCount)
		}
		i.indexByAddress[address] = index
		i.Machines = append(i.Machines, InventoryMachine{Address: address, Host: host, Zone: zone})
	}
	machine := &i.Machines[index]
	if machine.Zone != zone {
		return fmt.Errorf("%s is listed in the zones %s and %s", address, machine.Zone, zone)
	}
	for _, role := range roles {
		hasRole := map[string]*bool{"replica": &machine.HasReplicas, "gateway": &machine.HasGateways, "worker": &machine.HasWorkers}[role]
		if hasRole == nil {
			return fmt.Errorf("unknown role %q: expected replica, gateway or worker", role)
		} else if *hasRole {
			return fmt.Errorf("%s is listed twice as %s", address, role)
		}
		*hasRole = true
	}
	return nil
}

func (i *Inventory) countMachines(isMatch func(InventoryMachine) bool) (count int) {
	for _, machine := range i.Machines {
		if isMatch(machine) {
			count++
		}
	}
	return count
}

func (i *Inventory) checkPlan(p *plan) error {
	replicaMachineCount := i.countMachines(func(m InventoryMachine) bool { return m.HasReplicas })
	workerMachineCount := i.countMachines(func(m InventoryMachine) bool { return m.HasWorkers })
	gatewayMachineCount := i.countMachines(func(m InventoryMachine) bool { return m.HasGateways })
	loopbackReplicaCount := i.countMachines(func(m InventoryMachine) bool { return (m.HasReplicas || m.HasGateways) && agent.IsLoopback(m.Host) })
	remoteMachineCount := i.countMachines(func(m InventoryMachine) bool { return !agent.IsLoopback(m.Host) })
	switch {
	case p.replicaCount > 0 && replicaMachineCount == 0:
		return fmt.Errorf("%s: the script starts replicas, but no machine has the role replica", i.Name)
	case p.gatewayCount > 0 && gatewayMachineCount == 0:
		return fmt.Errorf("%s: the script starts gateway-only members, but no machine has the role gateway", i.Name)
	case p.peakClientCount > 0 && workerMachineCount == 0:
		return fmt.Errorf("%s: the script runs tasks, but no machine has the role worker", i.Name)
	case p.peakClientCount > 0 && i.countMachines(p.runsWorkers) == 0:
		return fmt.Errorf("%s: no worker machine is in the first %d zones, which worker_zones selects",
			i.Name, len(p.workerZones))
	case loopbackReplicaCount > 0 && remoteMachineCount > 0:
		return fmt.Errorf("%s: a replica machine has a loopback address, which the other machines cannot reach", i.Name)
	case p.open.Network != script.NetworkNftables:
		return nil
	case loopbackReplicaCount > 0:
		return fmt.Errorf("%s: network nftables needs machines with addresses other than loopback, or no inventory",
			i.Name)
	case replicaMachineCount < p.replicaCount+p.standbyCount ||
		i.countMachines(func(m InventoryMachine) bool { return m.HasReplicas && m.HasWorkers }) > 0:
		return fmt.Errorf("%s: network nftables needs %d replica machines that run no workers",
			i.Name, p.replicaCount+p.standbyCount)
	case gatewayMachineCount < p.gatewayCount || replicaMachineCount+gatewayMachineCount+workerMachineCount > len(i.Machines):
		return fmt.Errorf("%s: network nftables needs %d gateway machines that have no other role", i.Name, p.gatewayCount)
	case p.distinguishesZones && p.peakClientCount > 0 && len(i.Zones) == 0 &&
		workerMachineCount < p.countWorkerMachines():
		return fmt.Errorf("%s: network nftables needs %d worker machines for the zones of this script",
			i.Name, p.countWorkerMachines())
	}
	return nil
}

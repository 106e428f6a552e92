package runner

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// zoneList holds the names of the zones of a run. It is empty if the run has none.
type zoneList []string

func formatZoneName(index int) string { return "z" + strconv.Itoa(index+1) }

// selectInTurn returns the zone of the item at index, among items that are spread evenly.
func (z zoneList) selectInTurn(index int) string {
	if len(z) == 0 {
		return ""
	}
	return z[index%len(z)]
}

// addZones takes the zones that the inventory names, or else those of the variable zones.
func (p *plan) addZones(config *Config) error {
	settings := config.Script.Settings
	if config.Inventory != nil {
		p.zones = config.Inventory.Zones
	}
	if len(p.zones) > 0 && settings.ZoneCount > 0 && settings.ZoneCount != len(p.zones) {
		return fmt.Errorf("%s names %d zones, but the variable zones is %d",
			config.Inventory.Name, len(p.zones), settings.ZoneCount)
	}
	for index := len(p.zones); index < settings.ZoneCount; index++ {
		p.zones = append(p.zones, formatZoneName(index))
	}
	if settings.WorkerZoneCount > len(p.zones) {
		return fmt.Errorf("%s: the variable worker_zones is %d, but the run has %d zones",
			config.Script.Name, settings.WorkerZoneCount, len(p.zones))
	}
	p.workerZones = p.zones[:cmp.Or(settings.WorkerZoneCount, len(p.zones))]
	return nil
}

// runsWorkers reports whether the worker processes of p may use m.
func (p *plan) runsWorkers(m InventoryMachine) bool {
	return m.HasWorkers && (m.Zone == "" || slices.Contains(p.workerZones, m.Zone))
}

// assignZones gives all processes of a machine one zone, unless there are fewer sliceMachines than zones.
func (w *workerPool) assignZones(sliceMachines []*machine) {
	zones := w.plan.workerZones
	for index, process := range w.processes {
		if len(sliceMachines) >= len(zones) {
			index = max(slices.Index(sliceMachines, process.machine), 0)
		}
		process.zone = cmp.Or(process.machine.Zone, zones.selectInTurn(index))
	}
}

// roundUpToZones returns the smallest count of at least processCount, on each of machineCount machines, with which
// assignZones spreads the processes evenly.
func (w *workerPool) roundUpToZones(processCount int, m *machine, machineCount int) int {
	zoneCount := len(w.plan.workerZones)
	for m.Zone == "" && machineCount < zoneCount && processCount*machineCount%zoneCount != 0 {
		processCount++
	}
	return processCount
}

// resolveNames returns the zones with the given names. z1, z2 and so on also denote those of an inventory, in order.
func (z zoneList) resolveNames(names ...string) (zones []string, err error) {
	for _, name := range names {
		index := slices.Index(z, name)
		for position := 0; position < len(z) && index < 0; position++ {
			if formatZoneName(position) == name {
				index = position
			}
		}
		if index < 0 {
			return nil, fmt.Errorf("zone %q does not exist: expected one of %s", name, strings.Join(z, ", "))
		}
		zones = append(zones, z[index])
	}
	return zones, nil
}

// listMachineZones returns the zone of each machine that has worker processes, where they are all in one zone.
func (w *workerPool) listMachineZones() map[*machine]string {
	zones := map[*machine]string{}
	for _, process := range w.processes {
		zones[process.machine] = process.zone
	}
	return zones
}

// listZoneEndpoints returns the names, for network.Rules, of the members and the workers of zone.
func (c *cell) listZoneEndpoints(zone string) []string {
	names := listNames(c.selectReplicas(func(r *replica) bool { return r.zone == zone }))
	switch {
	case !slices.Contains(c.plan.workerZones, zone):
		return names
	case len(c.plan.workerZones) == 1:
		return append(names, network.Clients)
	default:
		return append(names, network.FormatZoneClients(zone))
	}
}

// resolveZone returns the running and paused members of the primary's zone.
func (c *cell) resolveZone(ctx context.Context) ([]*replica, error) {
	primary, err := c.waitForPrimary(ctx, stepTimeout)
	if err != nil {
		return nil, err
	}
	c.lastTarget = primary
	return c.selectReplicas(func(r *replica) bool {
		return r.zone == primary.zone && r.hasState(stateRunning, statePaused)
	}), nil
}

// injectWithZoneWorkers calls injectIntoMembers. For script.TargetZone, it gives the workers of the zone, except
// for the bystanders, workerFault at the same time.
func (r *Runner) injectWithZoneWorkers(
	ctx context.Context,
	selectors []script.Target,
	workerFault workload.Fault,
	injectIntoMembers func([]*replica) error,
) error {
	targets, err := r.cell.resolveTargets(ctx, selectors...)
	if err != nil {
		return err
	}
	var workers errgroup.Group
	if selectors[0] == script.TargetZone {
		zone := r.cell.lastTarget.zone
		workerFault.Count = workload.AllWorkers
		processes := slices.DeleteFunc(slices.Clone(r.workers.selectProcesses(false)), func(p *workerProcess) bool {
			return p.zone != zone
		})
		r.recorder.printEvent("%s the workers of zone %s", workerFault.Kind, zone)
		workers.Go(func() error {
			return executeOnEach(ctx, processes, func(*workerProcess) workload.Operation {
				return workload.Operation{Fault: &workerFault}
			})
		})
	}
	return cmp.Or(injectIntoMembers(targets), workers.Wait())
}

package runner

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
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

package sim

import (
	"slices"
	"time"
)

const maxExtraWriteLatency = 400 * time.Millisecond

func (in *injector) slowDisk(target *host) bool {
	target.extraWriteLatency = in.simulation.drawSkewedDuration(maxExtraWriteLatency, 5)
	in.scheduleRepair(func() { target.extraWriteLatency = 0 })
	return true
}

func (in *injector) stallDisk(target *host) bool {
	in.scheduleRepair(in.simulation.pause(drawElement(in.simulation.random, &target.logWriter, &target.applier)))
	return true
}

func (in *injector) failWrite(target *host) bool {
	target.disk.writesUntilFailure = 1 + in.simulation.random.IntN(4)
	return true
}

func (in *injector) eraseDisk(target *host) bool {
	if !in.simulation.canLoseData(target) {
		return false
	}
	target.kill()
	in.saveDiskImage(target)
	target.replaceDisk(newDisk())
	return in.restartAfterDataLoss(target)
}

func (in *injector) rollBackDisk(target *host, isCopied bool) bool {
	images := in.imagesByHost[target]
	if len(images) == 0 {
		return false
	}
	image := drawElement(in.simulation.random, images[len(images)-1], drawElement(in.simulation.random, images...))
	if !in.simulation.canRollBack(target, image) {
		return false
	}
	target.kill()
	target.rollBack(image, isCopied)
	return in.restartAfterDataLoss(target)
}

// restartAfterDataLoss often restarts other replicas too, since a data loss is hardest to survive in a cold start.
func (in *injector) restartAfterDataLoss(target *host) bool {
	group := in.drawGroup(target, drawElement(in.simulation.random, 0, 0, 0.5, 1))
	if in.simulation.drawBool(0.7) {
		return in.cutPower(group)
	}
	for _, h := range group { // They keep their continuity records.
		in.killProcess(h)
	}
	target.start()
	return true
}

func (in *injector) divergeState(target *host) bool {
	if target.getEngine() == nil || !in.simulation.canLoseData(target) {
		return false
	}
	target.divergeAtNextEntry()
	return true
}

// loseDataInBareMajority lets a bare majority commit entries. Then target loses them and changes
// sides, so that the hosts without them are a majority.
func (in *injector) loseDataInBareMajority(target *host) bool {
	s := in.simulation
	if target.isGateway {
		return false
	}
	others := slices.DeleteFunc(s.listMembers(), func(h *host) bool { return h == target })
	s.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	in.saveDiskImage(target)
	image := target.disk.cloneDurable()
	heal := s.network.addRule(newPartition(others[:len(others)/2]...))
	in.repairs = append(in.repairs, heal)
	s.schedule(&in.tasks, s.drawSkewedDuration(time.Second, 4), func() {
		heal()
		holders := slices.DeleteFunc(others[len(others)/2:], func(*host) bool { return s.drawBool(0.25) })
		in.scheduleRepairAfter(s.drawDuration(0, maxFaultDuration), s.network.addRule(newPartition(holders...)))
		switch choice := s.random.IntN(3); {
		case choice == 0:
			in.eraseDisk(target)
		case choice == 1:
			in.rollBackDisk(target, s.drawBool(0.3))
		case s.canRollBack(target, image): // A reverted volume or machine, while the holders stay absent.
			in.scheduleRepairAfter(maxFaultDuration, s.network.addRule(newPartition(holders...)))
			if target.kill(); s.drawBool(0.5) {
				target.cutPower()
			}
			target.rollBack(image, false)
			target.start()
		}
	})
	return true
}

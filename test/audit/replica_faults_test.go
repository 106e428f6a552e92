package audit

import (
	"context"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	maxFaultDuration = 4 * time.Second
	// longOutage is longer than the default lease and shorter than the grace period.
	longOutage = 20 * time.Second
)

type replicas = []*localcell.Replica

// faultInjector injects one replica fault at a time, on the goroutine of the test.
type faultInjector struct {
	*fixture
	random *rand.Rand
	// faultDuration is the duration of the current fault.
	faultDuration time.Duration
	// corrupted may have damage that it has not read yet. It counts toward each damaged minority until its
	// disk is replaced, because a majority of damaged disks is outside the fault model.
	corrupted *localcell.Replica
}

// replicaFaults get the replicas in random order, usually with the primary first. Each undoes its fault.
var replicaFaults = map[string]func(*faultInjector, replicas){
	"kill minority":           func(f *faultInjector, all replicas) { f.restartReplicas(f.pickMinority(all), f.waitForFault) },
	"kill majority":           func(f *faultInjector, all replicas) { f.restartReplicas(all[:3+f.random.IntN(3)], f.recordOutage) },
	"pause minority":          func(f *faultInjector, all replicas) { f.pauseReplicas(f.pickMinority(all), f.waitForFault) },
	"pause majority":          func(f *faultInjector, all replicas) { f.pauseReplicas(all[f.random.IntN(3):], f.recordOutage) },
	"terminate":               (*faultInjector).terminateReplica,
	"partition":               (*faultInjector).partitionMinority,
	"one-way":                 (*faultInjector).blockOneWay,
	"three sides":             (*faultInjector).partitionThreeWays,
	"random links":            (*faultInjector).degradeRandomLinks,
	"failovers":               (*faultInjector).repeatFailovers,
	"empty disk":              func(f *faultInjector, all replicas) { f.damageMinority(all, f.eraseDisk) },
	"old disk":                func(f *faultInjector, all replicas) { f.rollBackMinority(all) },
	"corrupt disk":            (*faultInjector).corruptMinority,
	"zombie primary":          (*faultInjector).resumeDeposedPrimary,
	"stale majority":          (*faultInjector).formStaleMajority,
	"three sides when idle":   (*faultInjector).partitionIdleCell,
	"old disk after a crash":  func(f *faultInjector, all replicas) { f.startColdWithOldDisk(all, all[2:2+f.random.IntN(2)]) },
	"old disk after a reboot": func(f *faultInjector, all replicas) { f.startColdWithOldDisk(all, all) },
}

// injectFaults cycles through random permutations of replicaFaults.
func (f *faultInjector) injectFaults(duration time.Duration) {
	var pending []string
	needsLongOutage := duration >= 4*longOutage
	for start := time.Now(); time.Since(start) < duration; pending = pending[1:] {
		if len(pending) == 0 {
			pending = shuffleElements(f.random, slices.Sorted(maps.Keys(replicaFaults)))
		}
		name := pending[0]
		f.faultDuration = drawDuration(f.random, pickElement(f.random, maxFaultDuration/2, maxFaultDuration/2, maxFaultDuration))
		if needsLongOutage && time.Since(start) > duration/3 {
			name = pickElement(f.random, "kill majority", "pause majority", "three sides")
			f.faultDuration, needsLongOutage = longOutage, false
		}
		all := f.orderReplicas(f.random.IntN(4) != 0)
		f.t.Logf("%s clock %d: %s for %v, order %v", time.Now().Format("15:04:05.000"), readClock(), name, f.faultDuration.Round(time.Millisecond), getNames(all))
		replicaFaults[name](f, all)
		f.healLinks()
		time.Sleep(drawDuration(f.random, time.Second))
	}
}

func shuffleElements[T any](random *rand.Rand, elements []T) []T {
	random.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
	return elements
}

func getNames(selected replicas) (names []string) {
	for _, replica := range selected {
		names = append(names, replica.Name)
	}
	return names
}

func (f *faultInjector) orderReplicas(isPrimaryFirst bool) replicas {
	all := shuffleElements(f.random, slices.Clone(f.cell.Replicas))
	primary, err := f.cell.WaitForPrimary(celltest.NewContext(f.t))
	require.NoError(f.t, err)
	if index := slices.Index(all, primary); isPrimaryFirst {
		all[0], all[index] = all[index], all[0]
	}
	return all
}

func (f *faultInjector) pickMinority(all replicas) replicas { return all[:1+f.random.IntN(2)] }
func (f *faultInjector) waitForFault()                      { time.Sleep(f.faultDuration) }

func (f *faultInjector) healLinks() {
	f.network.setDelay(getNames(f.cell.Replicas), getNames(f.cell.Replicas), 0)
}

func (f *faultInjector) blockLinks(side, otherSide replicas) {
	f.network.setTwoWayDelay(getNames(side), getNames(otherSide), blockedDelay)
}

func (f *faultInjector) recordOutage() {
	start := readClock()
	f.waitForFault()
	f.recorder.appendRecord(&record{Kind: kindOutage, Start: start, End: readClock()})
}

func (f *faultInjector) restartReplicas(selected replicas, whileStopped func()) {
	f.killReplicas(selected)
	whileStopped()
	f.startReplicas(selected)
}

func (f *faultInjector) killReplicas(selected replicas) {
	for _, replica := range selected {
		require.True(f.t, replica.IsRunning(), "replica %s exited: %s", replica.Name, localcell.ReadLogTail(replica.LogPath))
		require.NoError(f.t, replica.Kill())
	}
}

func (f *faultInjector) startReplicas(selected replicas) {
	for _, replica := range shuffleElements(f.random, slices.Clone(selected)) {
		require.NoError(f.t, replica.Start())
		time.Sleep(drawDuration(f.random, 200*time.Millisecond))
	}
}

func (f *faultInjector) pauseReplicas(selected replicas, whilePaused func()) {
	for _, replica := range selected {
		require.NoError(f.t, replica.Pause())
	}
	whilePaused()
	for _, replica := range selected {
		require.NoError(f.t, replica.Resume())
	}
}

func (f *faultInjector) terminateReplica(all replicas) {
	require.NoError(f.t, all[0].WaitUntilListening(celltest.NewContext(f.t)))
	require.NoError(f.t, all[0].Terminate())
	require.NoError(f.t, all[0].Start())
}

func (f *faultInjector) partitionMinority(all replicas) {
	minority := f.pickMinority(all)
	f.blockLinks(minority, all[len(minority):])
	f.waitForFault()
}

// resumeDeposedPrimary lets a replica see the requests that arrived during its pause before it can learn
// of a successor.
func (f *faultInjector) resumeDeposedPrimary(all replicas) {
	f.waitUntilHealthy()
	f.pauseReplicas(all[:1], func() {
		f.blockLinks(all[:1], all[1:])
		time.Sleep(2 * time.Second) // Twice the longest silence timeout.
	})
	f.waitForFault()
}

func (f *faultInjector) blockOneWay(all replicas) {
	minority := f.pickMinority(all)
	sides := shuffleElements(f.random, []replicas{minority, all[len(minority):]})
	f.network.setDelay(getNames(sides[0]), getNames(sides[1]), blockedDelay)
	f.waitForFault()
}

func (f *faultInjector) partitionThreeWays(all replicas) {
	f.blockLinks(all[:2], all[2:])
	f.blockLinks(all[2:4], all[4:])
	f.recordOutage()
}

// partitionIdleCell reads from every replica as soon as the majority is lost. It first delays all requests,
// because with writes in flight a read also waits for a second replica's checksum, which hides a missing quorum round.
func (f *faultInjector) partitionIdleCell(all replicas) {
	var workers []string
	for index := range workerSlotCount {
		workers = append(workers, formatSlotName(index))
	}
	f.waitUntilHealthy()
	f.network.setDelay(workers, getNames(all), blockedDelay)
	time.Sleep(500 * time.Millisecond)
	f.blockLinks(all[:2], all[2:])
	f.blockLinks(all[2:4], all[4:])
	start := readClock()
	ctx, cancel := context.WithTimeout(f.t.Context(), 500*time.Millisecond)
	defer cancel()
	var reads sync.WaitGroup
	for _, replica := range all {
		reads.Go(func() {
			f.recorder.recordCall(kindGet, request{Path: hotDirectory + "/0"}, func(r *record) { httpDriver{[]string{replica.HTTPAddress}}.execute(ctx, r, nil) })
		})
	}
	reads.Wait()
	f.recorder.appendRecord(&record{Kind: kindOutage, Start: start, End: readClock()})
	f.network.setDelay(workers, getNames(all), 0)
}

func (f *faultInjector) degradeRandomLinks(all replicas) {
	const phaseCount = 3
	for range phaseCount {
		for _, from := range all {
			for _, to := range all {
				f.network.delays.Store(link{from.Name, to.Name}, pickElement(f.random, 0, 0, 20*time.Millisecond, 120*time.Millisecond, blockedDelay))
			}
		}
		time.Sleep(f.faultDuration / 2)
		f.network.resetConnections(pickElement(f.random, all...).Name)
	}
}

// repeatFailovers deposes each new primary. Slow links leave entries and replies in flight.
func (f *faultInjector) repeatFailovers(all replicas) {
	for range 3 {
		f.network.setDelay(getNames(all), getNames(all), drawDuration(f.random, 20*time.Millisecond))
		all = f.orderReplicas(true)
		time.Sleep(drawDuration(f.random, 300*time.Millisecond))
		if f.random.IntN(2) == 0 {
			f.restartReplicas(all[:1], func() {})
		} else {
			f.blockLinks(all[:1], all[1:])
			time.Sleep(drawDuration(f.random, time.Second))
		}
	}
}

// pickDisks returns replicas that are a minority together with f.corrupted, which may find its damage
// at any time.
func (f *faultInjector) pickDisks(all replicas) replicas {
	minority := f.pickMinority(all)
	if len(minority) > 1 && f.corrupted != nil && !slices.Contains(minority, f.corrupted) {
		return replicas{minority[0], f.corrupted}
	}
	return minority
}

// damageMinority sometimes restarts the whole cell, so that damaged disks take part in a cold start.
func (f *faultInjector) damageMinority(all replicas, damageDisk func(*localcell.Replica)) {
	f.waitUntilHealthy()
	minority := f.pickDisks(all)
	f.restartReplicas(pickElement(f.random, minority, minority, all), func() {
		for _, replica := range minority {
			damageDisk(replica)
		}
	})
}

// corruptMinority corrupts one or two disks. Only the first keeps its damage for the following faults.
func (f *faultInjector) corruptMinority(all replicas) {
	if f.corrupted != nil {
		f.replaceDisk(f.corrupted)
	}
	var corrupted replicas
	f.damageMinority(all, func(replica *localcell.Replica) {
		f.corruptDisk(replica)
		corrupted = append(corrupted, replica)
	})
	f.corrupted = corrupted[0]
	for _, replica := range corrupted[1:] {
		f.waitForFault()
		f.replaceDisk(replica)
	}
}

func (f *faultInjector) replaceDisk(replica *localcell.Replica) {
	f.waitUntilHealthy()
	f.restartReplicas(replicas{replica}, func() { f.eraseDisk(replica) })
}

// rollBackMinority restores copies that a replica can detect, or block-level snapshots that it cannot.
func (f *faultInjector) rollBackMinority(all replicas) {
	minority := f.pickDisks(all)
	f.saveDisks(minority, f.random.IntN(2) == 0)
	f.waitForFault()
	f.restartReplicas(minority, func() {
		for _, replica := range minority {
			f.restoreDisk(replica)
		}
	})
}

// formStaleMajority commits writes on three replicas only. One of them loses those writes and then
// reaches only the two replicas that never had them. If it votes, acknowledged writes are lost.
func (f *faultInjector) formStaleMajority(all replicas) {
	f.saveDisks(all[2:3], false)
	f.blockLinks(all[:3], all[3:])
	time.Sleep(time.Second)
	f.restartReplicas(all[2:3], func() {
		pickElement(f.random, f.eraseDisk, f.restoreDisk)(all[2])
		f.blockLinks(all[:2], all[2:])
		f.network.resetConnections(all[2].Name)
		f.network.setTwoWayDelay(getNames(all[2:3]), getNames(all[3:]), 0)
	})
	// A cold start waits 2 s for absent voters.
	time.Sleep(3*time.Second + f.faultDuration/2)
}

// startColdWithOldDisk commits writes on three replicas only, stops the cell, and reverts one of the three
// disks with its file identity. That replica and the two that missed the writes must answer nothing. With a
// fourth replica the cell must serve. The replicas in rebooted lose their continuity records.
func (f *faultInjector) startColdWithOldDisk(all, rebooted replicas) {
	if f.corrupted != nil {
		f.replaceDisk(f.corrupted)
	}
	f.saveDisks(all[2:3], true)
	f.killReplicas(all[3:])
	f.sendToReplica(all[0], kindWrite, request{Key: f.recorder.newID(), Changes: []change{{Path: "/markers/" + f.recorder.newID(), Text: "x", RepeatCount: 1}}})
	f.killReplicas(all[:3])
	f.revertDisk(all[2])
	for _, replica := range rebooted {
		f.removeContinuityRecord(replica)
	}
	if len(rebooted) == len(all) {
		f.recordFloor(kindColdStart)
	}
	start := readClock()
	f.startReplicas(all[2:])
	time.Sleep(3*time.Second + f.faultDuration/2) // A cold start waits 2 s for absent voters.
	f.recorder.appendRecord(&record{Kind: kindOutage, Start: start, End: readClock()})
	f.startReplicas(all[1:2])
	f.sendToReplica(all[2], kindList, request{Path: hotDirectory, PageSize: 100})
	f.startReplicas(all[:1])
	f.waitUntilHealthy()
}

func (f *fixture) recordFloor(kind string) {
	f.recorder.appendRecord(&record{Kind: kind, Start: readClock(), request: request{Floor: uint64(time.Now().UnixMicro())}})
}

// removeContinuityRecord has the effect of a reboot.
func (f *faultInjector) removeContinuityRecord(replica *localcell.Replica) {
	require.NoError(f.t, continuity.RemoveFiles(continuity.DefaultDirectory, replica.DataDirectory))
	f.recordFloor(kindReboot)
}

func getSavedDirectory(replica *localcell.Replica) string { return replica.DataDirectory + ".saved" }

func (f *faultInjector) saveDisks(selected replicas, keepFileIdentity bool) {
	f.waitUntilHealthy()
	f.restartReplicas(selected, func() {
		for _, replica := range selected {
			saved := getSavedDirectory(replica)
			require.NoError(f.t, os.RemoveAll(saved))
			require.NoError(f.t, os.CopyFS(saved, os.DirFS(replica.DataDirectory)))
			if metadata := "/replica-data/metadata"; keepFileIdentity {
				require.NoError(f.t, os.Remove(saved+metadata))
				require.NoError(f.t, os.Link(replica.DataDirectory+metadata, saved+metadata))
			}
		}
	})
	f.waitUntilHealthy()
}

func (f *faultInjector) restoreDisk(replica *localcell.Replica) {
	f.removeContinuityRecord(replica)
	f.revertDisk(replica)
}

func (f *faultInjector) revertDisk(replica *localcell.Replica) {
	require.NoError(f.t, os.RemoveAll(replica.DataDirectory))
	require.NoError(f.t, os.Rename(getSavedDirectory(replica), replica.DataDirectory))
}

func (f *faultInjector) eraseDisk(replica *localcell.Replica) {
	require.NoError(f.t, os.RemoveAll(replica.DataDirectory))
	if f.corrupted == replica {
		f.corrupted = nil
	}
}

// corruptDisk deletes, shortens or overwrites some files.
func (f *faultInjector) corruptDisk(replica *localcell.Replica) {
	var paths []string
	require.NoError(f.t, filepath.WalkDir(filepath.Join(replica.DataDirectory, "replica-data"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	// The number of files differs between runs, and must not change the later faults of a seed.
	random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
	for _, path := range shuffleElements(random, paths)[:1+random.IntN(3)] {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		damage := pickElement(random, "delete", "shorten", "overwrite", "overwrite")
		f.t.Logf("%s %s (%d bytes)", damage, path, len(content))
		switch {
		case damage == "delete" || len(content) == 0:
			require.NoError(f.t, os.Remove(path))
		case damage == "shorten":
			require.NoError(f.t, os.Truncate(path, int64(random.IntN(len(content)))))
		default:
			for range 1 + len(content)/50_000 {
				content[random.IntN(len(content))] ^= 0x10
			}
			require.NoError(f.t, os.WriteFile(path, content, 0o600))
		}
	}
}

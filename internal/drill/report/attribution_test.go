package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newFault(kind history.FaultKind, startMs, repairedMs int, replicas ...string) history.Fault {
	start := getInstantAtMs(startMs)
	return history.Fault{Kind: kind, Replicas: replicas, Start: start, Injected: start, Repaired: getInstantAtMs(repairedMs)}
}

// The primary a sends its last heartbeat at 2,995 ms. Its successor is elected at 3,195 ms and serves at 3,200 ms.
func TestElectionCauseAndOutage(t *testing.T) {
	kill, longLink := newFault(history.FaultKill, 3000, 4000, "a"), newFault(history.FaultLink, 1000, 5000, "a")
	for name, test := range map[string]struct {
		faults   []history.Fault
		cause    string
		outageMs float64
	}{
		"repaired link, then a kill": {[]history.Fault{newFault(history.FaultLink, 1000, 2999, "a"), kill}, "kill", 200},
		"kill during a link fault":   {[]history.Fault{longLink, kill}, "kill", 200},
		"short pause, then a kill":   {[]history.Fault{newFault(history.FaultPause, 2990, 2999, "a"), kill}, "kill", 200},
		"link fault alone":           {[]history.Fault{longLink}, "link", 205},
		"kill of a slow primary":     {[]history.Fault{newFault(history.FaultSlow, 1000, 5000, "a"), kill}, "kill", 200},
		"limited link alone": {
			[]history.Fault{newFault(history.FaultLinkLimit, 1000, 5000, "a")}, "link_limit", 205,
		},
		"fault repaired long before":   {[]history.Fault{newFault(history.FaultPause, 1000, 1010, "a")}, "", 205},
		"fault after the election":     {[]history.Fault{newFault(history.FaultKill, 3220, 4000, "a")}, "", 205},
		"heartbeat delivered at heal":  {[]history.Fault{newFault(history.FaultPartition, 1000, 2990, "a")}, "partition", 2200},
		"partition names the majority": {[]history.Fault{newFault(history.FaultPartition, 3000, 4000, "b", "c")}, "partition", 200},
		"paused majority and a link fault": {
			[]history.Fault{longLink, newFault(history.FaultPause, 2000, 2990, "b", "c")}, "majority_loss", 1200,
		},
		"majority restored long before": {[]history.Fault{newFault(history.FaultPause, 1000, 1010, "b", "c")}, "", 205},
	} {
		t.Run(name, func(t *testing.T) {
			run, _ := newFailoverRun()
			run.Faults = test.faults
			r, _ := generateReport(t, run, nil)
			require.Equal(t, test.cause, r.ElectionDetails[0].Cause)
			require.Equal(t, test.outageMs, r.ElectionDetails[0].StepsMs.Outage)
		})
	}
}

func TestTimeBeforeTheWinnerRestartsIsNoLeaseWait(t *testing.T) {
	run, _ := newFailoverRun()
	run.Faults = []history.Fault{newFault(history.FaultKill, 1000, 3100, "a", "b", "c")}
	run.Restarts = []history.Restart{{Replica: "b", Start: getInstantAtMs(3100), Ready: getInstantAtMs(3200)}}
	run.Primaries[1].LastHeartbeat, run.Primaries[1].Suspected = 0, 0
	r, _ := generateReport(t, run, nil)
	expected := FailoverSteps[float64]{Detection: 2100, LeaseWait: 70, Election: 25, FirstCommit: 5, Outage: 2200}
	require.Equal(t, expected, r.ElectionDetails[0].StepsMs)
}

func getPromiseVerdicts(r *Report) map[checker.Promise]Verdict {
	verdicts := map[checker.Promise]Verdict{}
	for _, promise := range r.Promises {
		verdicts[promise.ID] = promise.Verdict
	}
	return verdicts
}

// Every history ends with a write of revision 30, which hides the earlier ones from the final audit.
func TestLostWriteThatIsOverwrittenViolatesDurability(t *testing.T) {
	newCall := func(kind history.Kind, revision, modifyRevision uint64) history.Record {
		return history.Record{
			Kind: kind, Path: "/f", Revision: revision, ModifyRevision: modifyRevision, Checksum: modifyRevision,
			Sent: getInstantAtMs(int(revision) * 100), Completed: getInstantAtMs(int(revision)*100 + 1),
		}
	}
	absence, audited := newCall(history.KindGet, 20, 0), newCall(history.KindGet, 31, 30)
	absence.Code, audited.Flags = wire.Code_NOT_FOUND, history.FlagAudit
	oldVersion, newestVersion := newCall(history.KindGet, 20, 10), newCall(history.KindGet, 21, 12)
	for name, test := range map[string]struct {
		reads                []history.Record
		disk                 string
		durability, recovery Verdict
	}{
		"absent file":                     {[]history.Record{absence}, "rollback", VerdictFailed, VerdictInconclusive},
		"old version":                     {[]history.Record{oldVersion}, "keep", VerdictFailed, VerdictPassed},
		"absent, then seen again":         {[]history.Record{absence, newestVersion}, "keep", VerdictPassed, VerdictPassed},
		"old version, then seen again":    {[]history.Record{oldVersion, newestVersion}, "keep", VerdictPassed, VerdictPassed},
		"stale read after a disk fault":   {[]history.Record{oldVersion, newestVersion}, "old", VerdictInconclusive, VerdictInconclusive},
		"correct read after a disk fault": {[]history.Record{newestVersion}, "old", VerdictPassed, VerdictPassed},
	} {
		t.Run(name, func(t *testing.T) {
			run, _ := newFailoverRun()
			run.Restarts = []history.Restart{
				{Replica: "a", Disk: test.disk, Start: getInstantAtMs(1500), Ready: getInstantAtMs(1600), ReadyRevision: 20},
			}
			records := append([]history.Record{audited, newCall(history.KindAudit, 31, 0)}, test.reads...)
			for _, revision := range []uint64{10, 11, 12, 30} {
				records = append(records, newCall(history.KindPut, revision, revision))
			}
			r, _ := generateReport(t, run, records)
			require.Equal(t, test.durability, getPromiseVerdicts(r)[checker.Durability], formatSummary(r))
			require.Equal(t, test.recovery, getPromiseVerdicts(r)[checker.Recovery])
		})
	}
}

func TestListsDiskFaultsAndUnfinishedRestarts(t *testing.T) {
	run, _ := newFailoverRun()
	run.Restarts = []history.Restart{
		{Replica: "a", Disk: "keep", Start: getInstantAtMs(100), Ready: getInstantAtMs(105)},
		{Replica: "b", Disk: "rollback", Start: getInstantAtMs(200), Ready: getInstantAtMs(4467)},
		{Replica: "c", Disk: "keep", Start: getInstantAtMs(300)},
	}
	run.Faults = nil
	r, _ := generateReport(t, run, nil)
	require.Equal(t, []Fault{{StartMs: 200, Kind: "disk_rollback", Replicas: []string{"b"}}}, r.Faults)
	require.Contains(t, formatSummary(r), "2 finished and 1 unfinished, ready after median 2136 ms, max 4267 ms")
}

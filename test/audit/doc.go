// Package audit checks lockcell's promises with a recorder and a checker that share no code with the
// drill. Worker processes use the public Go client and plain HTTP against five replica processes,
// while replicas, disks, links and workers fail.
//
// "go test" includes a short run. A long run, which also contains an outage longer than a session lease:
//
//	go test ./test/audit -v -count=1 -timeout 30m -run TestPromises -audit.duration 5m -audit.seed 7
//
// The seed selects the faults and the requests, but not their interleaving. A failed run keeps its
// directory, and -audit.recheck DIRECTORY checks that history again. With -tags defects, and
// LOCKCELL_DEFECT=NAME in the environment, replicas and workers contain that deliberate bug.
//
// TestShardGroups injects the same replica faults into a shard group of Go, Python and "lockcell shards run" workers.
// Those fail too, while an operator resizes the group, cordons, pins and revokes sessions. With -audit.phases 3 or
// more, it also restores the cell from a backup.
//
// "test/audit/run.sh RELEASE SEED" takes about 4 minutes for both, and also checks an upgrade under load from the commit
// RELEASE, with workers built from it. None of those workers fails, so each must keep its 12 s sessions and their locks.
package audit

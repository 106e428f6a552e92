package workload

import "time"

// The reference load: task dispatch at full size. Counts and rates are proportional to the worker count.
const (
	fullWorkerCount   = 6000
	fullSessionCount  = 40_000
	fullWriteRate     = 1500
	fullCrashInterval = time.Second

	workersPerShardMap = 60
	// jobLockHoldTime separates the intended times of an acquire and its release.
	jobLockHoldTime = 250 * time.Millisecond
)

// Arrivals per second at full size.
const (
	// 15,000 reads.
	datasetReadRate    = 11_250
	shardStateReadRate = 750
	absentReadRate     = 1_500
	currentCheckRate   = 1_350
	staleCheckRate     = 150

	// 1,500 writes.
	overwriteRate       = 750
	shardStateWriteRate = 435
	shardMapWriteRate   = 15
	createOrDeleteRate  = 300

	// 4,000 lock operations. An uncontended job has one acquire and one release; a contended job has
	// two of each, and its second acquire waits.
	uncontendedJobRate = 1_600
	contendedJobRate   = 200
)

// shardClaim assigns one session of a worker to a shard.
type shardClaim struct {
	shardIndex int
	// isPreferred is set for the one claim of the shard that acquires first.
	isPreferred bool
}

// assignShards returns the claims of one worker. Each shard has two claims, one by a worker with an
// even index and one by a worker with an odd index. Only even workers crash on schedule, so the standby
// of a crashed owner is always alive and the takeover time depends on the cell alone.
func assignShards(workerIndex, workerCount, shardCount int) []shardClaim {
	evenCount, oddCount := (workerCount+1)/2, max(workerCount/2, 1)
	isEvenPreferred := func(shardIndex int) bool { return (shardIndex/evenCount+shardIndex%evenCount)%2 == 0 }
	var claims []shardClaim
	if workerIndex%2 == 0 {
		for shardIndex := workerIndex / 2; shardIndex < shardCount; shardIndex += evenCount {
			claims = append(claims, shardClaim{shardIndex, isEvenPreferred(shardIndex)})
		}
	}
	if workerIndex%2 == 1 || workerCount == 1 {
		// The rotation by round spreads the shards of one even worker over several odd workers.
		for round := 0; round*oddCount < shardCount; round++ {
			if shardIndex := round*oddCount + (workerIndex/2+round)%oddCount; shardIndex < shardCount {
				claims = append(claims, shardClaim{shardIndex, !isEvenPreferred(shardIndex)})
			}
		}
	}
	return claims
}

// selectEvenWorker returns the worker index at position in a sequence that depends on seed.
// Every even worker is selected once before any is selected again.
func selectEvenWorker(seed uint64, position, workerCount int) int {
	evenCount := uint64(workerCount+1) / 2
	return 2 * int((uint64(position)*scatterPrime+mixBits(seed)%evenCount)%evenCount)
}

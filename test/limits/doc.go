// Package limits measures how much an operation at its documented limits, or a burst through one interface, disturbs
// other clients.
//
//	go test ./test/limits -run NONE -bench . -benchtime 1x -timeout 30m
//
// Each operation runs on a new cell of three replica processes, beside one steady client for each replica.
// That client has its own process. It writes, reads and hands a lock from one session to another.
// The benchmark reports:
//
//	worst-ms     the longest call of a steady client
//	peak-MiB     the largest resident memory of a replica
//	growth-MiB   the most by which a replica exceeded its resident memory from before the operation
//	removal-ms   for an expiry, the time from the first freed lock to the last
//
// The operation "idle" shows the machine's own noise. -limits.divisor N divides every count by N.
package limits

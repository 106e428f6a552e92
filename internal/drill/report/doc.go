// Package report turns the output directory of a drill into its verdict and figures: report.json, report.html and a
// text summary. docs/reference/checker.md and docs/reference/time-analysis.md define the fields of report.json. This
// comment has the rules by which some of them are derived.
//
// # Elections
//
// The cause of an election is the first of these that applied when the primary lost its role. Without one, it is no
// failover.
//
//  1. A fault that stopped, paused or cut off the primary, or a transfer.
//  2. majority_loss: faults of other replicas. The outage then starts with the loss of the majority.
//  3. A degraded link, a limit or a slowdown of the primary, a delay of its zone, or a partition that left it a
//     majority.
//
// # Packets of a member
//
// A member that has a machine to itself reports the packets of that machine. Otherwise the drill samples the member's
// open sockets, as often as 1% of a core allows, and misses the packets of a connection since its last sample when it
// closes.
//
// # The parts of a request
//
// The kernel measures the wait in the member's socket in ticks of up to 10 ms, so the border between network and queue
// is exact only as the mean of hundreds of operations. A member that relays its requests reports their whole wait as
// quorum. Operations that failed, did not finish or used HTTP are not split.
//
// # Saturation
//
// Each agent samples its machine and its processes once a second. A resource is saturated when one of these conditions
// holds in two consecutive samples, so a single failover or restart saturates nothing.
//
//   - cpu: The hypervisor took a quarter of the cores (steal), or slownode stopped a member for a quarter of the time.
//   - memory: Threads waited for memory for 10% of the time.
//   - link: Packets waited for 5 ms in the send queue, at 100 packets a second or more.
//   - cpu: 90% of the cores were busy or stolen. A process has the cores of its machine, or those of serve.gomaxprocs.
//   - disk: The disk was busy for 90% of the time, and an operation took 5 ms.
//   - link: 1% of the packets, and at least 50 a second, were dropped or retransmitted. A lossy link meets this without
//     being full.
//   - cpu: The threads of a process waited for a core for four times as long as they ran, and at least one thread was
//     waiting on average.
//
// The first resource is the one that was saturated earliest. Among those that begin within one second of it, the
// earlier condition of the list wins, because it is more likely the cause. A single goroutine that is always busy
// saturates no resource; it shows as queue or apply.
//
// Among hundreds of worker machines, a few always stall. A condition on the machines without members therefore counts
// only if it held for 1% of the time of all worker machines together. If the first resource is one of the generator,
// the report also names the first of the members.
//
// The generator was a limit if its lag exceeded 10 ms at p99, or if the CPU or the memory was saturated for the workers
// during 1% of the worker machines' time.
package report

# How the drill slows links, disks and members down

## Problem

The cell collapsed on many machines, but not on one, and a script could not express what differed: links with a limit, members with little CPU,
and distance between zones. The conditions had to act on real processes, work alike on one machine and on many, and leave nothing behind after
`kill -9`. [drill-collapses](../measurements/drill-collapses.md) has the results that they gave.

## Links

| Option | Result |
|---|---|
| `netem` and `tbf` on the interface | Rejected unbuilt. The development kernel has no `netem`. On a real machine a queueing discipline replaces the operator's, also slows the agent's own connection, and outlives the agent |
| An nftables `limit` rule | Rejected unbuilt. It drops without queueing, so every excess packet would cost a retransmission timeout |
| Limits in the proxy | Rejected unbuilt. A proxy sees neither packets nor the connections that its member dials. It does implement `delayzones`, which then needs no root |
| An nftables rule forwards the affected packets to a TUN device, and the agent sends them later through a packet socket | Built. The kernel deletes the table and the device with the agent |

A rule must know who sent a packet and who receives it. On loopback, the dialing end of a connection has no identity. Group IDs, cgroups and learned
flows could each have supplied one, but only with a second mechanism for several machines. So on one machine the runner creates a network namespace and an agent
for each member and for the workers of each zone, and everything else is the code for several machines. That also gave one machine real packet loss,
silent stops without proxies, and exact packet counts.

The median read of one replica, with `delayzones z1 z1 10`, took 21.3 ms with nftables and 22.0 ms with the proxy. Without the delay it took 0.6 and 0.9 ms.

**The first shaper caused a collapse by itself.** It had one goroutine that read packets and one sender for each destination. On a machine with a load average of 56 and
a limit of 1,000,000 packets a second, which no member reached, the reference load had a p99 of 2,290 ms, and one replica retransmitted 1,183 packets a second without a drop.
The goroutines waited for cores, and TCP took that for loss. With one thread of high priority that sends an undelayed packet at once, the same run had 253 ms and no saturated link.
The load average was then 40, so the comparison is rough. One thread bounds what a machine can send through a shaper; that bound was not measured.

## Disks

| Option | Result |
|---|---|
| The I/O controller of a cgroup | Rejected unbuilt. It needs root, differs between cgroup versions, and leaves directories after a crash. A throttled process can also stall the file system's journal, which the members of one machine share |
| A seccomp filter hands each sync to the agent, which delays it | Built. It needs no privilege, and only scripts with `limitdisk` have the filter |

The first version took the written bytes from `write_bytes` in `/proc/PID/io`. That counter showed 67 MB/s for a replica that wrote 0.35 MB/s, because it
counts a whole large folio for each small write. The filter now also receives `pwrite64`, and a sync is charged for the advance of its file's offset.

## CPU

`limitcpu` already had cgroups, but it needs root and limits a member relative to its measured use. `slownode` alternates SIGSTOP and SIGCONT. That needs no privilege,
and the member stalls at any load, as it does on a busy host.

## Overload

"Twice what the cell can carry" depends on the machine, so the drill measures the peak in a closed loop and offers a multiple of it. Two first attempts passed
with `65b3af6`, wrongly:

- The timer of the peak included the set-up of its workers, which lowered 6,393 writes a second to 5,177. `main_throughput_per_second` now leaves the set-up out.
- 500 writers kept 98% of the peak of a limited link. With 6,000 writers, the same cell kept 63%.

## Waiting for shards

`waitshards` asked the cell, which counts the shards of a crashed worker as served until its session expires. After `stopnode zone` the step returned at once.
The runner now also adds up the handlers that are running.

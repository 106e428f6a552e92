# Runs for sizing a cell

The sizing page had these runs. They predate the tree of gateways, so the page now keeps only their conclusions.

Five replicas with 4 cores each carry the reference load from Go clients, with under 1 GB
of resident memory. The measured machines had 16 GB, so the page cache could hold all of that load's files.
Add cores for higher rates or a lower p99, and memory for more sessions. Files need only disk space.

Each row changes one value of `rookline.drill`, with 20 kills of the primary, on the benchmark's machines at
commit `128de50`. It has three runs, or one where it shows one p99.

| Load | p99 (ms) | Median outage (ms) | Median restart (ms) | Peak memory (MB) |
|---|---|---|---|---|
| 400,000 sessions | 54, **68**, 152 | 16-18 | 992-1,303 | 976-1,071 |
| 2 times the rates | 113, **127**, 133 | 20-28 | 516-569 | 549-704 |
| 5 times the rates | Seconds | 81-95 | 603-1,506 | 659-722 |
| 10 times the rates, 6 kills | Operations unfinished | 84 | 1,969 | 806 |
| 10,000,000 files | 61 | 17 | 767 | 641 |

No healthy session was lost or in jeopardy in these runs.

Newer runs cover four, five and ten times the rates, and HTTP clients on separate machines.

## What saturates first

- **Sessions: the restart.** A replica loads all sessions and locks when it starts, and then replays the log. Allow 140 MB
  for each further 100,000 sessions. With 400,000, the longest takeover took 15 s.
- **Rates: CPU.** The cell completes 5 times the rates without headroom. At 10 times it completes about 60,000 operations a second.
  Requests wait in the clients, and the cell recovers when the load falls. At 10 times a takeover can take 16 s.
- **Files: cache misses.** More reads reach the disk. A backup that falls behind during a bulk load
  catches up from the log.
- **Connections: descriptors.** Raise the limit or add gateway-only members.

## HTTP clients

A large fleet should use HTTP/2, avoid the primary and follow the rules for overload.
With the cell and 6,000 workers on one 32-core machine, three runs of
`rookline --set protocol=http --set files=100000 --set faults=7 --set serve.gomaxprocs=4` had a p99 of 26 to 27 ms. The cell used
4.9 to 5.5 cores, and a replica up to 692 MB. HTTP/1.1, which the Python client uses, needs a connection for each call, watch and lock wait.

## Connections

Five replicas and two gateway-only members hold 100,000 connections: 50,000 Go clients under TLS, each with a session and
a lock. These are the ranges over the members, with the cell and ten client processes on one 32-core machine
(`go test ./test/failure/connections -v -full-size`, three runs at commit `32a39c9`):

| State | Connections of each member | Resident memory of each member |
|---|---|---|
| Seven members | 14,100-14,500 | 435-462 MB |
| Six members, after a kill of the primary | 16,500-16,900 | 497-628 MB |

Every client has two connections again within 10-11 s of the kill, with no connection refused and no session in jeopardy.

## Network

Set `net.ipv4.tcp_slow_start_after_idle=0` on the members, as the installation does, and on distant clients that
write large files. Otherwise Linux resets the congestion window of an idle connection, unless it uses BBR. With a round trip of 30 ms and
an MTU of 1,500, sending 256 KiB after a pause then [took](../decisions/names-and-socket-options.md) 190 ms instead of 66-102 ms.
A pod does not inherit the setting: add it to the chart's `sysctls`, which before Kubernetes 1.37 needs the kubelet's `--allowed-unsafe-sysctls`.

Clients share each replica's link with consensus, and the packet rate fills it before the bytes do. At the reference load a
backup sends about 7,500 packets a second, and more while others are down. On a full link the Go clients
send in batches, so latency rises to seconds. Behind a limit of 9,000 packets a second with two
replicas paused, [ten runs](../decisions/self-clocked-clients.md#behind-a-real-packet-limit) had a p99 of 2.5-4.2 s, and no failed operation or
healthy session in jeopardy. The longest takeover took 12.5-14.0 s in seven runs and 19-21 s in three. They ran on
one large machine at commits `043523b` and `afabd6a`:
`PACKET_RATE=9000 bench/namespaces.sh BINARY rookline --set files=50000 --set fault=pause --set faults=6`.

With the workers on 994 machines, the replicas' tunnels are at their limit. Each row is one run with 20 faults and the full
reference load, at commit `d6c2161`. None had a violation, a failed operation or a healthy session in jeopardy.

| Fault of the primary, 1,000 machines | Median (ms) | p99 (ms) | Median outage (ms) | Longest takeover (s) | Peak memory (MB) |
|---|---|---|---|---|---|
| Killed | 61 | 1,339 | 34 | 15.6 | 1,069 |
| Partitioned | 125 | 1,059 | 135 | 13.3 | 1,047 |
| Paused | 384 | 1,588 | 188 | 13.6 | 1,053 |

# Catching up with a large state

**Problem.** During a bulk load of 10,000,000 files (10 GB, at 30-60 MB/s) on five 4-core VMs, one backup fell behind the
512 MiB of retained log. Its snapshot timed out, and the retry was unfinished after 3.5 minutes.

## Causes

1. Commits run at the speed of the majority. A backup that is 5% slower is 512 MiB behind after 10 GB.
2. After the last byte, the receiver iterated over every key and value in silence. That took about 5 s for 2,000,000 files
   on a fast machine, so ten million exceed the sender's idle timeout of 10 s.
3. Each retry moved the log's pin forward, so the first snapshot could be useless by the time it was installed.
4. Found while reading the code: a snapshot was refused if its sender's term had ended. A primary whose majority depends on
   the receiver commits nothing and resigns after 4 s. **A cell of three with one replica down thus never recovered if
   the transfer took longer than that.** `TestSnapshotThatOutlastsTheSendersTermRestoresTheMajority` fails with the old rule.

## Retention

| Option | Decision |
|---|---|
| A larger fixed retention | Costs disk space all the time, and a longer load still exceeds it |
| The primary slows its proposals for a lagging backup | Not built. Its queue holds opaque batches in which renewals are mixed with the bulk writes, so one slow disk would delay every session |
| The primary retains the log for members that answer | Not enough: bulk loads have caused elections, and the successor had truncated. The simulator shows it in five of five runs |
| **All replicas retain it**, up to the size of the state | Chosen. Heartbeats carry the index. Beyond that size a snapshot is the smaller transfer |

A backup that lags only in applying never needed a snapshot: it keeps its own log until its state is durable. The price of no
backpressure is that a backup which is slower than the writes converges only when they slow down.

Free space overrides all retention. The recycled segments, up to 256 MiB, are deleted then too; otherwise a truncation frees
nothing, and the next check truncates again. The first rule retained no log at all once the free space was below the reserve.
With 1 GiB free and a state of a few kilobytes, a backup then received snapshots without end, each out of date on arrival
(`TestBackupCatchesUpWithLessFreeSpaceThanTheReserve`). The log may now always use a quarter of what is left.

The limit was first passed to `Truncate` as the size to retain, which rounds up to a record. An excess smaller than the oldest
record then stayed for good, and `TestLogRetentionYieldsWhenTheDiskIsNearlyFull` failed by 4 KB whenever the segments' sizes
happened to produce one. The limit now rounds down, and the test also has an excess of one byte.

## Transfer

**Roofline.** The minimum of the link, the receiver's disk and the sender's limit of 268 MB/s: 100 to 200 s for 10 GB on the
VMs' links, and 7.2 s for the 1.93 GB below.

The receiver now syncs each file and verifies its blocks while the next ones arrive, and sends keepalives. Three replicas on
one 32-core AMD EPYC VM, TLS, `GOMAXPROCS=4`, 2,000,000 files, `revivenode disk=empty`, alternating runs:

| | Start of the transfer to installation (s) | Until the replica is ready (s) |
|---|---|---|
| Before | 14.3, 13.1, 13.4 | 15.4, 14.0, 14.6 |
| After | 8.3, 8.8, 8.5 | 9.4, 9.7, 9.7 |

A separate connection does not protect heartbeats from a queue in the network, and TCP fills that queue. The sender therefore
keeps a window that shrinks when the round trip is 10 ms above its minimum. A fixed 1 MiB would limit a 30 ms link to 35 MB/s.
The floor of 512 KiB keeps log traffic, which does not yield, from starving the snapshot. In a model of links of 50 and
250 MB/s and 1 to 30 ms, the window uses over 90% of the link with under 30 ms of queue. It was not measured on a real link.

Through the drill's proxy, under load, single transfers ran at 49.5 of 51.2 MB/s and at 8.0 of 8.2 MB/s. The second took 37 s,
and survived an election and a further bulk load with 1 MB of `--log-retention-bytes`.

The first version had two bugs. The header's write deadline stayed on the connection and ended every transfer after 10 s, which
the timed runs missed by a second. And keepalives raced with acknowledgements on a socket that allows one writer.

Not built: resuming a transfer from another primary. Replicas do not have identical files, so a transfer starts again if its
sender is killed.

## Snapshots of a diverged primary

Checksums are cumulative, and heartbeats already carry the last one that a majority shares with the primary. The receiver
waits until one of the sender's term covers the snapshot. Without such a majority it waits 1 s under one primary, in which a
disputed primary resigns, and then installs. Waiting for ever was rejected: a cell of three with one replica down would
never repair the other. So in a cell of three the divergence can still spread, since two states disagree and no third can decide.
[Confirmed answers](confirmed-answers.md#snapshots) later replaced this rule.

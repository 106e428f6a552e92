# Gateways subscribe to the log through a tree

**Problem.** A gateway-only member was a Raft learner. The primary sent each one every entry, a heartbeat every 5 ms and its
checksums, and answered its requests for read indexes. At ten times the reference rates with ten gateways, the primary sent
246 MB a second from its consensus goroutine, and the drill did not finish under kills.

**Decision.** A gateway is a *subscriber* outside the Raft configuration. It takes the committed entries from a *parent*: a backup,
or a *relay*, which is a gateway whose parent is a voter. Its commands and read-index requests go up the same edges.

## The parts

| Package | Job |
|---|---|
| `logstream` | The retained log and the parent's side of a subscription. Voters and relays run the same code |
| `topology` | The candidates of each gateway, and the choice among them |
| `subscriber` | The child's side: the stream, the comparison of checksums, snapshots |
| `router` | Forwards a child's commands without decoding them, and treats its read-index request as one more read |

## Choices

**A subscription is soft state.** The child repeats it every 100 ms, and the parent forgets a child after 1 s. A parent therefore
stores nothing, and a restart of either side needs no handshake. The parent keys a child by its name and a random nonce, so a clone
disturbs nobody.

**Statuses and entries are separate messages.** The first sketch had one. A 1 MiB entry on a slow link would then have delayed the
heartbeat past the silence timeout, and the child would have moved to its second parent and asked for the same entry again, without
end. Statuses use the control lane.

**A parent is judged only against the second parent.** A child leaves a parent that is silent, or that is 30 ms behind another
backup, or that lacks a primary for 30 ms while another has one. A silent primary therefore moves no child. The primary's own progress
is no reference, because under overload every backup is behind it, and all children would move onto it. A candidate that has failed
must work for 1 s before it replaces a parent that is only late, which limits a child to one change a second.

**There is no penalty timer for dead candidates.** A child contacts its candidates in order, up to the second healthy one. A dead
candidate costs one message in 100 ms, and its return is noticed at once.

**A read index carries a checksum, and not only a term.** A cold start from old disks can reuse the term of the entries that it has
lost. `model/tree_history.pml` finds that case after 26 states. The checksum costs no time: the backup answers once its own state is
confirmed at the index, and the child has to wait for that confirmation anyway. A relay passes the answer and the confirmed
checksums on without waiting for its own state.

**Every subscriber writes an unsynced log.** The alternative was a log only on relays, and a spool only during a snapshot. With one
log, the subscriber's applier is one more reader of it, so a restart, a slow applier and a snapshot of several minutes need no
modes. The cost is the write bandwidth on every gateway, which has not been measured on real disks.

**A snapshot needs no confirmation by its sender.** The receiver publishes it only when a voter's checksum matches at that index or
later. Any current gateway can therefore be the source, and a failover does not concern the transfer.

**The configuration travels beside the entries.** A voter derives it while it delivers entries, and its log does not hold the
result. A subscriber stores the latest one with the first entry that it applies afterwards. It is not part of the checksum.

**A registration is replicated state, and its lease runs on the lease clock.** The alternative was soft state that the parents report to the
primary. Each failover would then have lost or renewed it, and a gateway that had vanished could have stayed listed for as long as the kills went on.
A renewal is one small command in 4 s, and gets no result: the gateway sees its effect in the directory. If two processes have one name,
the later one keeps it. In the first version each replaced the other four times a second. A parent also answered only on the connection of the latest
sender, so one could starve the other. It now answers on both, and each process takes only the messages with its nonce.

**Only a backlog of connections at over half of the gateways slows the lease clock.** In the first version one gateway's backlog did. A gateway that was
stopped for 1.5 s again and again then delayed the expiry of a 12 s session to 29 s, although its clients had other members to use.

**A gateway pulls its snapshot.** A voter pushes one to a member whose address it knows. A new gateway has no registration yet, so
it dials its source, and the parent answers on the connection that the child has opened.

## Through the parent, or directly to the primary

Both were built. No flag selected the second, and a few gateways have no relays and so gain little from it. The commit "Remove the direct route from a gateway to the primary" deleted it. These are simulated values: five voters in three zones, 1 ms
between machines and 1.5 ms between zones, and 12,500 operations a second. The primary's traffic counts both directions. The
simulator charges no time for sending, so it understates what the frames cost the learners and the direct route.

```sh
go test ./internal/testing/sim -run xxx -bench TreeDesigns -benchtime 1x
```

| Design | Gateways | Primary's kB/s | Primary's frames/s | p99, ms | p99 with a kill every 3 s, ms |
|---|---|---|---|---|---|
| Learners | 4 | 2,525 | 11,706 | 15.0 | 15.5 |
| Learners | 24 | 8,370 | 37,921 | 15.0 | 77.6 |
| Entries through the tree, requests directly | 4 | 1,543 | 9,191 | 16.1 | 16.5 |
| The same | 24 | 2,187 | 18,545 | 17.2 | 17.5 |
| Everything through the tree | 4 | 1,458 | 7,209 | 18.3 | 19.3 |
| The same | 24 | 1,495 | 7,037 | 21.4 | 21.9 |

Only the last design keeps the primary's work constant, and it costs 4 ms with relays. About half of that is the parents' wait for
their next poll, which is what merges the children's frames. With one parent's processor slowed to 60 ms a round, the p99 was 22.0 ms
half a second later.

| A child's requests at its parent | Mean latency with 4; 24 gateways, ms | Primary's frames/s |
|---|---|---|
| Wait for the next poll | 11.25; 13.58 | 7,201; 7,493 |
| Never wait | 10.24; 12.02 | 8,291; 14,625 |
| **Share any frame that goes upward** | 11.04; 13.44 | 6,832; 7,278 |

## Entries before their commit

The commit "Forward entries to the children before their commit" sends each entry when a backup receives it, and later only its term. The next commit removes that again.

| | When committed | At once |
|---|---|---|
| Simulated, 24 gateways: mean; p99, ms | 13.44; 21.4 | 13.42; 21.2 |
| Simulated writers of 256 KiB on 1 Gbit/s, three seeds: MB/s | 28.4-29.4 | 23.5-25.1 |
| Simulated writers of 1 MB on 100 Mbit/s: MB/s; median small write, ms | 2.75-3.0; 620-740 | 2.75-2.8; 560-670 |
| Real processes, three alternating runs: median, ms | 11.1, 5.0, 5.1 | 6.6, 3.8, 5.4 |
| The same: p99, ms | 55, 37, 39 | 42, 34, 61 |

The real runs had three voters, two gateways and 300 writes of 15 kB a second on two cores of a busy machine, whose noise exceeds any difference.
A child cannot answer before a voter has applied the entry and confirmed its checksum, and the transmission of a small entry already overlaps that. We suppose that the early copy of a large one delays the backup's
acknowledgement on the same link.

## On real processes

On [separate machines](../measurements/baseline-at-scale.md), the primary sent 21.5 MB/s with 4 gateways and 21.3 MB/s with 24, in one run each. At ten times the rates the
gateways' own CPU is now the limit. On [one machine](../measurements/earlier-releases.md#beside-release-65b3af6), four gateways at four times the rates have half the p99 of
`65b3af6`, and the cell uses 20% more CPU. That comparison includes the new pacing and the log budget, and we have not measured each change by itself.

In a fleet of 100,000 workers, the parents grew to 8 GB. By reading, a lagging gateway resent its relayed renewals after each change of its parent or its lag,
and the parent kept every copy for 10 s. The parent now drops a copy that is still pending. The next run, which also had the backoff of changes of parent,
stayed below 900 MB.

[Balance and slow parents](choosing-a-parent.md) have their own entry.

### What a hop costs

These are profiles of four gateways at 5.5 MB/s of log and 59,000 operations a second, on twelve cores.

| Work | Share of its process |
|---|---|
| A gateway writes its unsynced log | 1.3%. New segments add up to 2%, until the log has 512 MiB and reuses them |
| A gateway receives and decrypts the entries | 3.2% |
| A backup with two children encodes their pages and statuses | 1.5% of 0.43 cores |
| It encrypts and writes for all of its peers | 15.5%, or 0.07 cores |

Three changes were therefore not built. To encode a page is to copy its payloads once, so sharing it would save under 1%. A goroutine for the writes would take about 0.1 cores from the loop of
a parent at ten times the rates, and add a wake-up to each hop. A gateway without a log would fetch up to 10 s of entries from its parent after each restart, which is 170 MB at those rates.

### Joining

`gateway-join` with `workers=4000 gateways=3 new_gateways=3 files=1000000` passed in one run on twelve cores and one disk. Each new gateway got 1.07 GB from the gateway of its zone in one transfer of 12 s,
verified it in 3 s, and was ready after 18 s and six kills. The p99 was 64 ms in the worst class. It was about 20 ms once the three receivers had stopped writing to the shared disk.

A transfer is limited to 256 MiB/s, and slows down when it builds a queue. We kept that rate, because the gateway afterwards applies all entries that it has spooled, so a slower transfer costs its time twice.

## What the simulation found

Random seeds with gateways found these bugs in the first version. Each left a gateway waiting forever, and none gave a wrong answer.

- A child accepted a late page of an abandoned stream, while the parent restarted the stream at the older index and then
  truncated that entry. The parent now follows the child's reported index forward.
- A child took the configuration of a removed voter, and so forgot the current ones. It now ignores an older membership.
- A child contacted only two candidates, and judged each against the other. If both were removed or cut off, it never asked a third. Two of 5,000 seeds
  found that, and so did a partition of real processes. A child whose parent has had no primary for the silence timeout now contacts all candidates.
- A child took the directory of a removed voter, chose a relay from it, got the current directory from that relay, and so lost its parent and returned. It now
  takes no directory from a parent without a primary.

Another 27,000 seeds ran on the versions with [reviews of the parent](choosing-a-parent.md), and found no fault of the tree. Two timed out because the simulator took a round that was due at time 0 for none.
One of CI's seeds found a client that never dialed the primary: it had connections to two removed voters and an empty replica, and counted them as a majority.

Without the route epoch, a command that is lost above the parent waits 2.5 s for the lane's timeout instead of about 10 ms. Eight
deliberate defects cover the safety rules and the delays, and the simulation catches each.

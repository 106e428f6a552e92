# Comparing with etcd and ZooKeeper

## Problem

A ratio means something only if the other systems do the same work under the same faults, and lose no time to a poor
client. Most of a failover's cost can come from the client: how soon it retries, and where.

## One runner

`bench/` implements the drill's `System` and `Driver` interfaces instead of having a harness of its own, so scheduling,
fault injection and statistics cannot differ between systems. `drivertest` holds every driver to one contract: create,
fence, queue, handoff across a failover, and expiry of a crashed holder. Only lockcell's histories are checked, because the
checker relies on its revisions and on deduplication, which the other two lack.

## Clients

| Option | Assessment |
|---|---|
| The official clients' behavior | etcd drops the proposals that were forwarded to a dead leader, and the client waits for its timeout. ZooKeeper's Java client sleeps up to 1 s before it reconnects. Kept as the default profiles |
| Short client timeouts | Caused retry storms at full load in exploratory runs |
| A monitor in each process that polls the servers | Retries within one poll interval of an election, and otherwise only after a long timeout. Chosen for the tuned profiles |

The monitor favors the other systems: real workers are separate processes and could not share it, and lockcell's clients
have no equivalent. So does running them without TLS.

ZooKeeper has a protocol client of its own here. With `go-zookeeper/zk`, whose calls block, `sync` and its read would take two
round trips, and so would an acquire.

## Details that would have been unfair

These come from reasoning about the protocols; their effects were not measured separately.

- ZooKeeper has no upsert. Had shard state files been created by their first write, most fenced writes of a one-minute run
  would have cost it two commits. `dispatch` creates them during set-up, for every system.
- An etcd follower reports no leader during an election. The first monitor took that as a failure, which would move all
  26,000 watches at every failover. A follower now stays in service for 500 ms without a leader.
- An etcd watch resumes from its last event, which for a standby is the start of the run. The tuned client requests
  progress at each renewal.

## Machine time

Preloading a million files takes 23-38 s in lockcell, so one drill measures all faults and loads after one preload, each
with new sessions. A collapsed system must not consume the schedule. The first limit interrupted the runner, which
discards the history: a slow ZooKeeper run lost two finished measurements, and the table showed their p99 as 0. The runner
now has `--script-timeout`, which keeps the history, and a measurement without operations is infinite.

A peak search in one cluster would be faster, but an overloaded step leaves a backlog and compaction debt for the next.
Each rate gets a new cluster.

## Open

The tuned server values come from exploratory runs; ZooKeeper's log counts and retry delay are unmeasured additions.
Whether `serve.route=leader` or
`follower` is better for etcd has to be measured on separate machines, for each fault.

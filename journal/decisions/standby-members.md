# Standby members: a promotion is a restore in place

**Problem.** Voters in three regions pay a round trip for each write. Voters in one region lose everything since the last backup file with that
region, and a restore takes an operator many steps.

**Decision.** A standby member is a subscriber that syncs its log twice a second. `lockcell promote` turns the state of three or five of them into
the genesis of a new cell, with the code of `backup restore` and `init`. Generations, the end of all sessions, the grant delay and the clients' rule for
a successor therefore apply unchanged.

## The promotion

The [command](../../internal/cli/promotion) keeps no state. Each round reads the status of all members and takes the next step, and each step is durable
in the member, so any crash is repaired by running the command again.

| Step | Effect | Why |
|---|---|---|
| Seal, only with `--planned` | A log entry makes the old cell refuse all requests. Its lease clock stops, so a cancelled move ends no session | A member that has applied it has every acknowledged write |
| Freeze | The members leave the old cell and follow each other | The most current one passes on what the others lack |
| Restore | With equal indexes and checksums, each converts its state in place | Three equal checksums confirm the state, so no file is read again |
| Initialize | As `lockcell init` | |

| Option | Result |
|---|---|
| Send one member's snapshot to the others | Takes minutes for a large state. The logs differ by a few entries |
| Found the cell with one voter, and add the others | The same transfer, and one disk is the only copy meanwhile |
| A freeze that times out | A member could follow the old cell again while another is already restored |
| A freeze that ignores the voters | The first version. After an interrupted command the cell could continue, and a repetition then dropped all its later writes, even with `--planned`. A frozen member now follows a cell that has continued, and `--planned` needs a voter's confirmation of the seal |
| Sync each batch | The recovery point improves only if the standby region loses power at the same time |
| Promote automatically | Two regions cannot tell a loss from a partition. An operator decides, and the members must have heard of no primary for 5 s |

Members that have taken the step Restore no longer listen, so the command asks the old voters itself, and again every 2 s while it waits. The first version
fixed "planned" in the step Restore. A move that was cancelled afterwards, and completed while the voters were unreachable, then printed "No write is lost", and
the old voters deleted the lost writes. Now the step Initialize decides: without a confirmation of the seal, as in a plain `lockcell init`, the promotion is
unplanned and has the full grant delay. A replaced voter also compares its own last revision with the promoted one before it gives up its data.

Only the first of two planned promotions gets the seal. An unplanned one needs more than half of the registered standby members. A generation derived from the
members' names was rejected: it orders two cells, but not by the time of their promotion. Sets that do not know each other are ordered by [the age of their state](../bugs/standby-1-two-promotions-share-a-generation.md).

If a member loses its disk after the others have taken the step Restore, nobody can send it a snapshot. The refusal then names the steps that form the cell from the others.

A planned move first delayed grants for the longest lease of any session, which was 60 s after one write of a Java or Python client. A sealed state has every
holder, so only their leases count now. After a loss, any session may have acquired a lock since, so all count.

## The old region

The new primary opens a stream to each old voter twice a second, for as long as the cell exists. A voter that hears of its successor records that and stops
serving. This shortens the time with two cells, but safety rests on the sequencers alone. `backup restore` does not announce, because a
backup file's addresses may belong to a cell that should keep running.

A standby member's certificate has the authority of a replica's. It must vote without a restart or a new file, so a weaker role would protect nothing.

## Clients

A standby member reports no cell, so no client selects it. After 3 s without service, a client holds one further connection to a standby member, which
reports its promotion on that connection. A first version used the ordinary sockets: they stayed with the paused voters, whose silence also counted
as a second cell, and the client needed 52 to 57 s.

## The drill

The checker treats the run as two histories, which it tells apart by their generation, and applies the ordinary models to each. Its first runs
showed two effects that are no defects: the new cell queues an acquire of a free lock during its grant delay, and it rejects an old sequencer before the holder
knows that its session has ended.

The first run at the reference load had a lag of 5.4 s while the fleet started. The drill had added the delay just before that, and a
[send window](regions.md) notices a longer round trip only after its queue was empty. A burst of 20 MB gave 4.9 s in that case, and 0.85 s after a pause of 3 s,
which is near the window's limit of 1 MiB for each round trip.

## Kubernetes

The standby members are a second release of the chart with `standbyOf`, not a further kind of pod. They are in another cluster, and after their
promotion they need everything that voters have: the disruption budget, the priority, the rollout script, gateways and backups.

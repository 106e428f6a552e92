# A gateway reviews its parent

**Problem.** In the [first version of the tree](gateway-tree.md), a gateway kept the first parent that answered, and left it only when that was silent or 30 ms late.
On [separate machines](../measurements/baseline-at-scale.md), one backup had five of ten gateways, one relay sent 75 MB/s, and gateways changed their parents thousands of times in a run.
The one rule was too slow for a parent that is always 20 ms late, and too fast where every machine stalls for 30 ms.

**Decision.** A failure still moves a child at once, but its timeouts grow while all candidates are slow. Every other change waits for a *review*, which
each gateway runs about twice a second. [The last section](#the-rules-in-full) has the rules.

## Balance

| Option | Result |
|---|---|
| Each gateway computes its parent from its rank in the directory | Not built. Each new gateway shifts the ranks, and gateways that disagree about one slow parent all move |
| The children of a failed parent choose the candidate with the fewest | Not built. All of them would choose the same one |
| The parent names the one child that may leave | Not built. That child may have no other candidate in its zone, and would block the others |
| **A status has the number of children, and reviews are at random times** | Children leave one at a time, and see the result of the previous move |

A child of a voter now contacts all backups, and not only one more. That costs it 200 more statuses a second.

Balance alone would give a restarted voter children, and each failover would then move some. A former primary therefore gets none for 10 s. Distance
precedes that rule. If the only voter of a zone is one of the two that alternate, its relays return to it, and another voter takes its turns.

In the simulator, ten gateways had 1, 2, 3 and 4 children for each backup before, and have 2, 2, 3 and 3 now. After two kills they have 3, 3 and 4, and
later kills move none. With 24 gateways in three zones, one relay had six children and another none. Each now has three.

## Slow parents

A child measures how much later than the first contact each candidate reports an index. That needs no message, and includes the candidate's link, loop and applier.
These versions failed in the simulator:

| Version | Failure |
|---|---|
| Sample the delay whenever a candidate is behind | An idle child wakes only for heartbeats, so it saw 0, 10 or 20 ms. It now also samples when the candidate catches up |
| A mean with a time constant of 2 s | A link with 20 ms kept its children for over 5 s. The constant is now 1 s |
| One sample of up to 200 ms | One stall marked a candidate as slow for 10 s. A sample now counts as at most twice the mean plus 40 ms |
| Twice as slow, at any moment | When all members stalled half of the time, 2 to 4 of 14 gateways moved in 6 s. A contact's stall is known only to within a heartbeat, so the ratio now allows for that and must last 1.4 s |
| The least of the last eight round trips as the distance | A queue of one second made a parent in the zone remote, and the balance undid each move: 276 changes in 20 s. The samples now cover 80 s |

Relays are compared only with relays. They are a hop behind the voters and serve clients, so any comparison with a voter would flatten the tree.

**The limit.** A parent that is less than about 15 ms slower, or whose stalls are below 20 ms, can keep its children. A load without writes gives few samples.

## The cost of a change

With 100,000 workers and 24 gateways on machines with much steal, gateways still changed their parents two to four times a second in all, about half of them after a stall of over 30 ms.
Fewer changes would leave the clients behind those stalls, so a change became cheaper instead. These have simulator scenarios, and no measurement on such machines yet.

- A change of the route discarded the pending reads' indexes, even those that had arrived, at a relay and at all its children. They now keep them, and ask again only for the missing ones.
  A backup keeps its children's requests through a failover, so that also saves the way down and up the tree after each election.
- A child dropped the entries that its former parent had already sent, and waited a round trip for the same ones.
- A child took confirmed checksums only from its parent. Any contact's now publish a write, so a stall of the parent's applier delays only the reads.

## Full links

Sixteen writers of 1 MB transactions through 24 gateways on links of 100 Mbit/s collapsed. We had blamed the [budget](log-budget.md), which did not see the tree.
In a balanced tree, however, the primary's link is still the narrowest: it sends each entry four times, and a relay three times. The changes of parent caused the collapse.
The limit is 3,125 kB/s. The rows add up, and each has three to six seeds.

```sh
go test ./internal/testing/sim -run xxx -bench LogOverload/transactions/relays -benchtime 1x -sim.first 1
```

| Step | kB/s | Changes of parent |
|---|---|---|
| Reviews | 150-300; one seed overflowed a queue | 630-690 |
| Timeouts grow with the time that an entry takes to arrive | 250-700 | 320-380 |
| A queue is no distance | 550-2,450 | 120-290 |
| No large write while most clients are on late gateways | 1,500-2,000 | 150-160 |
| No move to a parent whose children wait as long for their entries | 1,400-2,600 | 70-230 |
| The backlogged connections of a member share 50 ms of its link's queue | 2,300-2,600 | 70-100 |

Before the last step, each of the primary's four connections could queue 25 ms, which is all that the simulated link holds. One of 18 seeds with six gateways then had an election, and none of them has one now.
The mean of their slowest releases fell from 1.7 to 1.3 s.

A change of parent still uploads the unanswered large writes again, although a parent that was left in a review has forwarded them. Keeping them would need the route epoch of the former parent too.

## No relays

A relay's own clients had a median of 16 ms, and those of its children 26. We therefore let a backup serve eight gateways, and kept relays only as a fallback. The commit "Let a backup serve eight gateways before its zone needs relays" has that version.

With 100,000 workers its median was 29 and 32 ms, against 29 and 30 with relays. The voters lost 1 to 3 of their 8 cores to steal, so their children left for other zones, and the traffic between zones was 75-172 MB/s against 42-80.
In the simulator, large writes on narrow links fell from 2,300 to 525 kB/s, because a backup sent each entry eight times. The next commit removes it.

## How many relays

At twenty times the rates the log has 34 MB/s. With three relays for twenty gateways in one zone, each relay sent 140-165 MB/s and had under one idle core, while their children had two and the backups one child each.
Each row is one run with 6-8 kills on 4-core machines, at an offered load of 410,000 operations a second. The throughput counts the time until the backlog had ended.
The first row had 8 kills and partly other machines.

| Relays | Operations a second | Busiest parent |
|---|---|---|
| 3, with up to seven children each | 232,000 | A relay, 165 MB/s |
| 5, with three children each | 302,000 | A backup, 153 MB/s; relays 73-107 |
| 12, three for each backup | 312,000 | A backup, 223 MB/s |

We chose three children, because twelve relays leave the backups no headroom. A zone whose backups cannot serve that many relays keeps fewer, so that the log enters it no more often than before.

## The rules in full

| Topic | Rule |
|---|---|
| [Candidates](../../internal/core/topology/tree.go) | Each subscriber derives them from the list of members: the relays of its zone, the voters of its zone, and then the other voters. A zone has relays once it has over two gateways, and over three for each backup. A relay has three children while the backups of its zone can serve the relays, and otherwise up to seven |
| [Failure of a parent](../../internal/core/topology/selector.go) | A subscriber also gets the heartbeats of up to three other candidates. It changes at once when its parent crashes, is silent, or is 30 ms behind another candidate. These timeouts grow while all candidates are slow, or while entries take long to arrive. Changes in quick succession back off to one in 2 s. The primary is a parent only if no backup can be |
| [Review of a parent](../../internal/core/topology/review.go) | About twice a second, a subscriber leaves a working parent for a much faster or nearer candidate, or for one with two children fewer. A former primary gets no children for 10 s, so it wins the next election and repeated failovers move no child |
| [Slow parent](../../internal/core/topology/delay.go) | A subscriber measures how much later than the first candidate each one reports a new index. A candidate is slow if that delay is 10 ms more than another's, and two to four times as long, for 1.4 s. No child moves to a parent whose own children wait as long for their entries. It gets no children back for 10 s, or for up to 5 minutes if that recurs |

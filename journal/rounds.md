# One node, driven in rounds

**Problem.** The replica and the router each had a goroutine and exchanged closures, and the simulator had its own copy of the code
between them. An eighth of the reference load cost two thirds of its CPU, so most CPU was paid per wake-up and per packet.

**Choice.** `node.Node` contains the gateway, the router and the replica. One loop steps it with typed inputs. A message to the replica
itself is an internal input of the same round, and the log writer and the applier get one batch per round. A completion names its
start of the replica, so one that arrives after a restart is dropped. Rare operations, such as a status query, remain functions. A
`node.Wait` runs after each round, and replaces polling and the maintenance timer.

## When rounds are paced

A prototype with only the topology needed 2.3 cores without pacing, 2.1 at 1 ms and 1.6 at 2 ms, at the same p99. But a request waits for
three to five rounds, so N clients that wait for each reply complete only about N requests in 4 ms. The criteria were compared by
that reasoning, not by measurement.

| Criterion | Objection |
|---|---|
| Always | A lone request waits |
| A token bucket of rounds | One sequential client empties it, and so do heartbeats |
| An interval in proportion to the unanswered requests | It limits every small closed loop to the same rate |
| A fraction of the round trip between replicas | It never applies on one machine, where CPU is shortest |
| **Recent requests, and 128 connections** | One sequential client beside many idle ones is paced. A flood from few connections is not, and batches only when the loop is busy |

The primary has few clients, so it uses the count that its backups report for elections.

**A mistake.** The first version let the log writer ask the loop for its truncation limits. With paced rounds, that would have stopped the
log for two rounds every 500 ms. The loop now sends them.

**Not moved.** The supervisor and the snapshot transfer are blocking I/O, and the simulator still models them.

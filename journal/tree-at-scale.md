# The tree on separate machines

## Questions

On one machine the members share their cores with the generator, and have no links and no steal. Only separate machines can answer these:

1. At ten times the rates, is the tree with pacing and the budget slower than `65b3af6` when the two alternate?
2. What does each later change gain there: shedding, cheaper apply, balanced parents, fewer packets?
3. Does a fleet of 100,000 workers keep its sessions with the new dial scheduler?
4. What is the p99 of the reference load from 240 machines?

The method is that of [the baseline](baseline-at-scale.md#method). Latencies are in ms, and a run's p99 is that of its worst class. Compare only rows of one group of machines.

## Ten times the rates, first group of machines

The group had five voters and ten gateways with 4 cores, and thirteen generators with 8. The hosts stole 0.1-2.4 cores from single gateways, and up to 4.9 from generators.
**The floor had a p99 of 88-116 at one gateway's load, so these machines cannot show the target of 100.** The generator's lag at p99 was under 9 ms on half of the machines, and up to 68 ms on the worst.

| Version, in the order of the runs | Faults | Files | Median; p99 | The slowest 1% of reads wait for |
|---|---|---|---|---|
| `869b462c` with shedding | 20 kills | 1,000,000 | 186; 2,861 | Pacing and credit, 3,126 of 3,644 |
| `869b462c` | 20 kills | 1,000,000 | 170; 2,185 | The same, 2,438 of 2,950 |
| `65b3af6` | 20 kills | 1,000,000 | 27,869; 59,965 | The same, 60,444 of 61,012 |
| Shedding and the new lock history, five runs with different schedulers | None | 200,000-300,000 | 64-147; 2,031, 426, 443, 744, 297 | Apply, 137-257 in the last four |
| `be1941ec` | 8 kills | 200,000 | 90; 554 and 56; 320 | Apply, 256 and 337 |
| The same with shedding during stalls of the applier | 8 kills | 200,000 | 96; 772 and 58; 494 | Pacing in the first, and a starved generator in the second. Apply, 228 and 134 |

The tree is therefore not slower than `65b3af6`. Shedding by itself gained nothing, because all ten gateways were saturated, and moving clients only changed which ones were worst.

**Where a gateway's time went.** A system-wide profile of one gateway before the new lock history had these shares of its four cores: client sockets and reads 17%, apply 13%, flush 9.5%, the node's loop 7%,
the machine's tunnel 23%, and idle 26%. An execution trace showed why a read took 170 ms with an idle core. The applier ran for 70-95% of the wall time, because its thread waited for a core and lost time to steal,
and it reported a backlog only after its last entry, up to 50 ms later. The two socket loops waited for one of Go's four processors for about half of the time.

We tried these on every other gateway within one run, because runs differ more than the changes do. The differences between machines were larger than all of them.

| Attempt | Result |
|---|---|
| `GOMAXPROCS=8` on four cores, with a report after each 64 KiB of applied entries | A median of 143 against 200 in one run, and 103 against 75 in the next. The wait moves from Go's scheduler to the kernel's. Only the reports were kept |
| The flush on a thread with the lowest priority | No difference |
| One socket loop instead of two | About 0.1 cores less, and no lower latency |
| A poll every 6 ms instead of 2 | No difference |
| Transparent huge pages for the whole heap | 5-15% less CPU on three of the four gateways with a steady load. The machines' default, `madvise`, leaves Go's heap without them |

Three gateways that lost 1-2 cores to steal shed nearly all clients, and still needed all their CPU for the log. The other seven then carried 29,000 requests a second each.

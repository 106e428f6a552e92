# One package for each table of the state

**Problem.** `state.Machine` had 347 methods in 10,400 lines, and all of them shared every field, even the scratch buffers for a key and a
value. The function that emitted a lock's event called into shard groups, and the deletion of a session did too. Nobody could tell from a
change what else it could affect.

**Decision.** Each table is a package with its own receiver and scratch buffers, and imports only lower ones.

| Package | Lines | Imports, besides `txn`, `codec` and `slab` |
|---|---|---|
| `state`: dispatch, the order of an entry and of a session's removal, the mutex | 1,630, with 68 methods | All |
| `results` | 1,040 | `access`, `sessions`, and one function of `files` that computes a size |
| `groups` | 2,790 | `access`, `sessions`, `locks` |
| `locks` | 1,550 | `access`, `sessions` |
| `files` | 1,380 | `access`, `sessions` |
| `sessions` | 1,020 | `access` |
| `access` | 470 | |
| `txn` | 1,400 | |
| `codec`, `slab` | 260, 430 | |

Three upward calls became parameters that `Machine` supplies: `locks.Observer` with four methods, `results.Executor` with four functions, and
`files.SequencerCheck`. A cancellation that precedes its acquire is returned to `Machine`, which has `results` store it.

## What could not be separated

- **Locks do not return their transitions.** That was the plan. But the checksum covers the order of an entry's writes, and the records and
  events of a group lie between those of its locks: a release writes the group's records before the next waiter's grant. A list that is
  passed on afterwards would change every checksum, and so needs a state format and both orders for ever. The observer gets each transition
  when it happens.
- **A session holds the heads of its lists of claims and results,** which `locks` and `results` change. Arrays of their own would cost each command two more
  cache misses. That was not measured.
- **Most rules of old formats stay where they are.** Whole functions moved to `format2.go` and `format4.go`. The other gates each change one
  condition of a function, and a second copy of that function would be harder to check than the gate.

## Method

A script regrouped the methods by table within the one package, and a type-aware program then moved the files and exported exactly the names
that another package used. Its list of those names showed the coupling. For example, groups walked the links of the lock table, and got three
iterators instead.

The program did not see a file that its build constraint excluded, and so the build for macOS broke until the next commit.

## Equivalence

`TestGoldenChecksums` replays 16 seeded logs of 1,500 entries, with all 18 mutations in formats 2 to 5, upgrades, restores, cold starts, full disks
and reopening. It compares the checksum after every entry, the responses, the events and the answers to all 18 reads with values that `65b3af6`
wrote. That test alone executes 89% of the statements of `65b3af6`'s package. Its first version never had an ID that a gateway had assigned, because it
validated each request after drawing the ID; only the coverage showed that. The simulation passes too.

`BenchmarkSteadyState`, in alternating runs on three cores of a busy machine, in µs for one command:

| | 15 s each | 16 s each |
|---|---|---|
| `65b3af6` | 8.6, 6.6, 7.3 | 7.9, 7.5, 6.5 |
| Split | 6.7, 8.6, 8.8 | 8.3, 7.3, 7.3 |

The means are 7.4 and 7.8. Runs of one binary differ by more than that, so a cost of 5% is neither shown nor excluded.

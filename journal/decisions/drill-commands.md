# Running a team's own worker in a drill

## Problem

The drill tested the cell with emulated workers. A truck is double-booked by a real worker that ignores its sequencer, and the
drill could not run one.

## Options

| Question | Option | Assessment |
|---|---|---|
| Who starts a copy | An agent | A holder of the token could then run any program on every machine |
| | The runner | Chosen. The command line is in no script and in no message |
| How a fault reaches a copy | A signal to its process group | Misses the child of `timeout` or `setsid`. After `kill -9` of the runner, the parent-death signal ends only the direct child |
| | The supervisor of `lockcell lock` | Its holder may start no other process, and it cannot pause a command |
| | A subreaper for each copy, which reads signals from a pipe | Chosen. It reuses the supervisor's list of descendants, and the end of the pipe kills them all. It costs one process for each copy |
| How a copy is judged | A proxy that records its requests | Would check the cell again, which the emulated workers do, and cannot see a double booking in another database |
| | Its exit status | Chosen. The verdict names the promises for which the run has no evidence |

An end by SIGTERM counts as success, because many programs have no handler. In the first version, a script that ended right after
`spawn` could therefore terminate a failing command before it failed. `join` now waits until each copy has run for 1 s.

## Result

`examples/dispatch/dispatch.drill` passes with fencing. With `--no-fencing` the workers exit with status 1 and report double-booked
time slots.

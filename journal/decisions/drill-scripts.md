# Validating drill scripts before they run

## Problem

A full-size drill occupies many machines for minutes. A mistake in its last line, or a misspelled `--set` that silently
selects the default fault, wastes the run or mislabels its result.

## Decisions

- Variables and `if` are resolved by the parser, so the runner sees only typed steps and can plan proxies, worker processes
  and saved disks from the whole script. Run-time variables would have made that impossible; no standard drill needs them.
- The validator executes the script on counts (stopped and removed replicas, timers, tasks). It unrolls a loop only until the
  state repeats, so nested loops of 10^9 iterations validate at once, and an error in the fourth iteration is still found.
- The randomized drill is a script with `choose` and ranges, not a generator in Go, so users can read and change the mix.
  All branches must end with equal counts, which keeps validation linear. Each round ends with `waithealthy`, which keeps
  disk faults within the fault model.
- Choices of the script and choices of targets use separate random streams. Targets depend on who won an election, and would
  otherwise change every later branch of a seed.

## Wrong guess

The first parser validated unselected `if` branches in full. That rejects `stopnode primary mode=${fault}` under
`fault=pause`, although the branch is selected only for valid modes. Now only lines without variables have their arguments
checked there.

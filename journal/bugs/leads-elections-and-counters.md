# Leads on fences, terms and counters

| Lead | Attempt | Outcome |
|---|---|---|
| A late vote commits after voters have removed their fences | Simulation | [fences-1](fences-1-late-vote-splits-the-first-commit.md) |
| A fence excludes a healthy voter | Simulation, in two ways | [fences-2 and fences-3](fences-2-fence-excludes-a-later-start.md) |
| A returning voter with an equal term counts | Nodes in lockstep, with a slow wall clock | [fences-4](fences-4-cold-start-reuses-a-term.md) |
| A damaged result makes a sole voter set its data aside | State machine, and a replica on virtual time | [fences-5](fences-5-damaged-result-sets-data-aside.md) |
| A slow clock at the upgrade to format 5 adds the offset of 2⁵² | `TestUpgradeWithASlowClockKeepsTheCountersIncreasingAndBelow2To53` | It does, from the next cold start on. The counters increase and fit a `double`. A restore of an earlier file then has the limit of [reboots-1](reboots-1-offset-depends-on-the-state.md). Unchanged: the state equals that of a cell with a high floor, and a threshold caused reboots-2 |

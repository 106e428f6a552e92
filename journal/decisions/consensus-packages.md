# The rules of consensus are separate packages

**Problem.** `internal/core/consensus` had 4,771 lines, and `Node` had 273 methods that shared every field. Nothing showed which
code could change the trust in a disk or the silence timeout.

**Choice.** Whatever needs neither messages nor the Raft library became a subpackage with its own state: `recovery`, `electorate`,
`detector`, `directory`, `raftconfig`, `logcache`, `logposition` and `timing`. `Node` keeps 4,050 lines and 243 methods.

The handlers of votes, acknowledgements and log suffixes stayed. They interleave the recovery rules with calls that drain the library and
can change the term, so an interface for them would have been most of `Node`.

`acceptsTerm` looked like a predicate, but admitted the replica. It and the `detect` functions, which stop the node, are now statements.

**Check.** A temporary patch hashed every delivered peer message and log record of the simulator, with its time. All 1,816 runs of the
300 seeds and the scripted scenarios, without those of flow control and fleets, had the same hash and task count before and after.

**Second split.** Standby members and placement brought the package back to 4,696 lines. `founding` took the rules for forming or
joining a cell with their five fields, `entrydata` the encoding of entries, and `core/lineage` the IDs of a cell's ancestors. That leaves
4,388 lines. Placement and administration stayed, because they read the leadership's followers and start transfers. All 2,274 runs
of the simulator with `-short -sim.count 1000` had the same `Result.Fingerprint` and end time before and after.

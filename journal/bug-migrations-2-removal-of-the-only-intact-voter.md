# migrations-2: `member remove` of the only intact voter caused a storm of elections

**Who found it.** The tester `migrations`, from a lead of the tester `upgrades`.

**How it showed.** One of two voters was damaged, and the operator removed the other. About 90 elections a second followed for 10 s, and the command exited 7.

**Cause.** The primary counted the damaged voter as healthy and transferred its role to it. That voter transferred it back, and the gateway resent the request.

**Fix.** An intact primary refuses its own removal while only damaged voters could succeed it.

**Test.** `TestOnlyIntactVoterIsNotRemoved` in the simulation.

The same tester read the change of the simulation's log checker for [upgrades-2](bug-upgrades-2-removal-starts-the-upgrade-early.md). It had lost an incidental check of
a new cell's format, which `TestNewCellStartsWithTheNewestFormat` now makes.

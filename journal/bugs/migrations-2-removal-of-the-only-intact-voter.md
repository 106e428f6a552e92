# migrations-2, overlaps-1, overlaps-2: `member remove` of the only intact voter caused a storm of elections

**Who found it.** The tester `migrations`, from a lead of the tester `upgrades`.

**How it showed.** One of two voters was damaged, and the operator removed the other. About 90 elections a second followed for 10 s, and the command exited 7.

**Cause.** The primary counted the damaged voter as healthy and transferred its role to it. That voter transferred it back, and the gateway resent the request.

**Fix.** For an operator's request, an intact primary chooses only among intact successors, and refuses if there is none.

The first fix only refused. The tester `overlaps` showed that the role still went to a damaged voter with fewer connections than an intact one,
and that the refusal then gave a false reason (overlaps-2).

That tester also removed a stopped voter from a cell whose other voters were damaged (overlaps-1), which a sentence of the first fix had ruled out.
The cell cannot know that a stopped voter is intact, and a dead one must be removable, so that sentence was withdrawn. The removed voter keeps its data.

**Test.** `TestOnlyIntactVoterIsNotRemoved` and `TestRemovedPrimaryTransfersToAnIntactVoter` in the simulation.

The same tester read the change of the simulation's log checker for [upgrades-2](upgrades-2-removal-starts-the-upgrade-early.md). It had lost an incidental check of
a new cell's format, which `TestNewCellStartsWithTheNewestFormat` now makes.

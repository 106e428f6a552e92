# fences-2 and fences-3: a fence excluded a healthy voter without any clone

**Who found it.** `fences`, from a lead, in the simulation.

**How it showed.** A connected majority of verified voters elected no primary until another voter returned.

**Cause.** A fence covers the last incarnation in the candidate's log that is not of the start that it names, and all before it. That assumes that they
are of earlier starts. In fences-2, the candidate had a delayed status of a first start, and the incarnation of the second. In fences-3, its log had an
uncommitted incarnation of the first start. A deposed primary appended that of the second in a lower term, and then won again and committed it.

**Fix.** For fences-2, a candidate requests no fences if such a status was not sent after its log last received an incarnation. The first entries
then need a trusted quorum, as they do beside an absent voter. The check of `maySupersede` was rejected: it takes one more status from each new
start, so ordinary cold starts would have waited for lagging voters again.

**Not fixed.** fences-3 needs five voters, two reboots of one machine, a paused primary, a failed election, and two stopped voters before the candidate
receives an entry. Exempting the nonce of the named start would cover it, but counts a vote that is discounted now, and is wrong once the fences of
two elections name different clones. `lockcell status` gives the remedy.

**Test.** `TestFenceFromADelayedStatusDoesNotExcludeALaterStart` in the simulation. `TestFenceOfAnUncommittedIncarnationDoesNotExcludeALaterStart` is
the expected failure, and also follows the remedy.

# votes-1: a late vote behind large writes blocked the first commit

**Who found it.** `votes`. It was a regression since `3a6293b`.

**How it showed.** A verified majority elected a caught-up primary, which proposed more than 1 MiB of waiting writes. The vote of a rebooted
voter arrived before the first commit. Nothing committed until the primary resigned, 5 to 7 s later.

**Cause.** The incarnation of a late vote joins the first commit, and followed the writes. [Lower acknowledgements are held](fences-1-late-vote-splits-the-first-commit.md),
so the library never freed its window of `MaxInflightBytes`, and never sent that entry.

**Fix.** A primary withholds client entries until its first commit whenever it accepts late votes, as the winner of a cold start already did.
No rule for votes, acknowledgements or fences changes.

| Option | Decision |
|---|---|
| Ignore a vote that follows a client entry | Under load, the rebooted voter could no longer stand in for a lagging verified one |
| Pass lower acknowledgements to the library | It reopens fences-1 |
| **Withhold the client entries** | Chosen |

**Cost.** After an election that all voters attend, one of them unverified, the first writes wait for one more commit. An election among verified disks is unchanged.

**A second bug, from a lead.** A delayed vote of an earlier start appended its incarnation after that of a later start, which then needed a
second admission. The primary now ignores a late vote if it has appended another incarnation of that voter, which equals the loss of the vote.

**Test.** `TestLateVoteAfterLargeWritesDoesNotBlockTheFirstCommit` and `TestLateVoteOfAnEarlierStartDoesNotSupersedeALaterStart` in the simulation.

# consensus-1: a voter never learned the addresses that changed in its absence

**Found by** the tester `consensus`.

**Symptom.** Two moved voters and one that had missed both `member replace` commands were a connected majority, but elected no primary.

**Cause.** A status carried the membership only after the receiver had reported an older version. That report went to the old addresses.

**Fix.** A status also carries the membership while its receiver is silent, unless the cell has had no change. That covers gateway-only members too.

**Cost.** Such a status grows by about 50 bytes for each member.

**Test.** `TestVoterLearnsTheAddressesThatChangedInItsAbsence` in `internal/testing/sim`.

# A sole voter decided mutations from a record that it knew to be damaged

**Found by** the list of known bugs.

**Symptom.** A cell of one voter reported a lost metadata record, and then acknowledged a create of that file. It also kept executing
mutations after it had loaded a lock with a changed sequencer.

**Cause.** In a larger cell, a wrong result gets no confirmation. A sole voter confirms itself, and nothing else used its knowledge of the damage.

**Fix.** Damage that can change the result of a mutation wraps `kv.ErrInconsistent`. A sole voter with such damage proposes no entry, so no
session expires either, and it scrubs at once. If the record was loaded at the start, it does not confirm its state at all: the replay of the log and
every check of a permission may have used that record. Damaged content, histories and blocks that fail their checksum stop no mutation.

Refusing only the affected requests was rejected, because the digest names a kind of record, not a key. Refusing without an override would make
the intact files unreachable, so `--confirm-disputed-state` lifts both rules for one start.

**Cost.** Such a cell is unavailable for mutations, or for all requests, until an operator acts. A restart forgets damage that the start does not verify,
until a read or the scrub finds it again.

**Tests.** `internal/server/sole_voter_damage_test.go`.

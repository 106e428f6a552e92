# fences-5: a damaged result made a sole voter set its data aside

**Who found it.** `fences`, from a lead.

**How it showed.** A sole voter could not apply the expiry of a stored result that failed its checksum, or the repeat of a request whose result was
damaged. It set its data aside, and `backup extract` refuses a damaged state, so the intact files were unreachable.

**Cause.** A failed read fails the entry, except for the records of a file.

**Fix.** The expiry needs the result only for the digest. It now deletes a damaged one with the same effects on the checksum, and records the damage.
A repeat whose stored response cannot be decoded gets `outcome_unknown`, and the damage is recorded. The record's existence shows that the request was executed,
and only its gateway decoded it, so the entry's effects are unchanged.

**Not fixed.** A lookup that fails its checksum, a result without its first two fields, and a damaged element of the expiry queue, still fail the entry. Answering a failed lookup with an unknown outcome
would skip an acknowledged write when the log is replayed after a crash. Skipping an element would make the replica of a larger cell diverge, where
it now repairs itself.

**Test.** `TestUnreadableResultExpiresWithTheEffectsOfAnIntactOne` in `internal/core/state`.
`TestSoleVoterKeepsItsFilesAfterTheRepeatOfARequestWithADamagedResult` in `internal/server`.
`TestSoleVoterKeepsItsFilesAfterTheExpiryOfADamagedQueueElement` there is the expected failure.

# damage-2 and damage-3: a sole voter serves despite known damage (open)

**Who found it.** `damage`.

**How it showed.** After a plain restart, a sole voter that had found a lost metadata record acknowledged a create of that file
(damage-2). One that had loaded a damaged lock answered listings once a gateway-only member restarted; no answer was wrong (damage-3).

**Cause.** The finding is only in memory, and the checksum of any peer confirms a state.

**Fix.** None was tried yet. A stored marker, like that of a dispute, could make the next start scrub first.

**Test.** `TestSoleVoterRemembersDamageAcrossARestart` is the expected failure of damage-2. damage-3 has no test.

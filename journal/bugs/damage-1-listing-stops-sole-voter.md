# damage-1: a listing of damaged content stopped a sole voter

**Who found it.** `damage`, in the fixes of durability-3 and known-14.

**How it showed.** After one changed bit in a content record, a listing made every mutation time out, including the overwrite that
would repair it.

**Cause.** The listing compared unverified bytes with the metadata record, and blamed that record.

**Fix.** It blames the content. The scrub that a sole voter then starts still finds an outdated metadata record.

**Test.** `TestSoleVoterOverwritesDamagedContent` in `internal/server`.

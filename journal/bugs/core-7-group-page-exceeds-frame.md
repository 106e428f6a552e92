# A group's page exceeded the frame

**Found by** the tester `core`.

**Symptom.** With 1,000 large workers and 2,200 cordons, `shards show` lost every connection.

**Cause.** The page was limited only by its count.

**Fix.** It also ends after 2 MiB of workers.

**Test.** `TestEveryPageOfAGroupFitsAFrame`.

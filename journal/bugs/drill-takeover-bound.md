# The checker allowed a whole extra lease after any stall

**Found by** the list of known bugs.

**Symptom.** After an outage of 3 s, a lock that was free 9 s later than the bound of P5 passed. `cpu-limit` also passed with failed
operations.

**Cause.** Any loss of the majority or stall of 1 s doubled the allowed lease. The script had no expectation about failures.

**Fix.** A stall of 1 s or more adds its duration, counted from the last revision before it, since under a light load no mutation marks its
start. The threshold stays below the 2 s of the cell, which measures the outage differently. A restart of a majority counts as a lease. An
extension leaves at most a full lease, and all add at most one. Nothing is allowed for a lease clock that runs slowly during a backlog of
connections. `cpu-limit` expects no failed operation.

**Test.** `TestTakeoverBoundFollowsTheDurationOfTheOutage`.

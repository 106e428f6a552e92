# One conformance suite for all client libraries

**Problem.** Go and Python each had their own tests of the same rules, and fixes landed twice or only once. A third library would have tripled that.

**Decision.** The scenarios are text files in `test/conformance/testdata`. One runner controls a real cell and its faults, and sends each step to an adapter of
every library at once. An adapter has 170 to 320 lines.

| Rejected option | Reason |
|---|---|
| A scripted server | Go speaks the binary protocol and the others HTTP, so it would need two implementations of the cell. Only the Java client's overload rules use one |
| A runner in each language | Each would need its own code to start, kill, pause and restore a cell |
| A cell for each language | It triples the time. In lockstep, the six scenarios take about 30 s on two cores, most of it in waits for leases |

**What the first run showed.** The libraries differ in one code: for a session that the application has closed, Go returns `failed_precondition`, and the others
`session_expired`. The scenario permits both, because Go's error is released. My scenario also assumed that a revoked session fails its next acquire. It lives
until its lease ends, and only its renewals fail.

**Not covered.** Elections, which each library tests by itself, and the choice of a member, because the suite cannot see which one a client uses.

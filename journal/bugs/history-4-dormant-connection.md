# A dormant connection hid the restart of its replica

**Found by** the tester `history`.

**Symptom.** Two replicas hung, and restarted without a reset reaching the clients. About half of 100 default sessions expired in an outage of 18 s.

**Cause.** A dormant connection sent nothing but Go's keepalive, every 15 s, and its endpoint was not dialed. A handshake that waited had the same gap.

**Fix.** Both send a TCP keepalive in each quarter of the lease, at most once a second.

**What failed.** A Ping at that interval would also pass a proxy. But a replica that resumes must answer all of them: in the simulated pauses with little
CPU, only 125 and 152 of 500 sessions survived. The kernel answers a keepalive by itself.

**Limit.** A TCP proxy answers keepalives too, so it needs its own toward the replica.

**Test.** `TestDormantConnectionRevealsTheRestartOfItsMachine`.

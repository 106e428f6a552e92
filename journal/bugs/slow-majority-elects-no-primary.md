# slow-majority: a bare majority with one slow disk elected no primary

**Who found it.** A lead in the list of known bugs.

**How it showed.** A minority was stopped, and each sync of one backup took 5 s. In the simulation, nine of ten runs then completed at most 12 of 100
writes in 100 s.

**Cause.** The commit and election timeouts grew only with a replica's own disk. The primary resigned after 4 s without a commit, and each
candidate began a new term before the slow vote was durable.

**Fix.** A status carries its sender's write latency. Both timeouts use that of the slowest disk in the fastest trusted quorum of the latest
election. The same runs complete 58 to 83 writes, within the request timeout of 10 s. A slow disk that no quorum needs changes nothing.

**Cost.** The winner of such an election keeps the longer commit timeout for its term.

**A related lead is no bug.** Restarted voters wait for their admission while the remaining majority includes a voter that is catching up. The admission
must commit without them. If nothing commits for the commit timeout, the primary resigns, and they vote in the next election. In the simulation a write
then succeeded after 4.2 to 5.4 s. While the lagging voter still lets entries commit, writes wait for it.

**Test.** `TestBareMajorityWithASlowDiskKeepsCommitting` in the simulation.

# commands-1: with thousands of processes, a descendant outlived the lock

**Found by:** the tester `commands`.

**Symptom:** A worker among 4,000 processes wrote for up to 1.5 s after the next holder had started. With thousands of threads,
SIGTERM was up to 0.7 s late.

**Cause:** Each signal opened a pidfd and read `/proc` to exclude a reused ID, while the killed processes competed for the CPU.
SIGTERM also waited for up to two listings, and for a read of each process's status.

**Fix:** The supervisor already has a socket pair for each known descendant, whose I/O signal kills it if the supervisor dies. A
write to it sends that signal too, and cannot reach a reused ID. SIGKILL goes that way first. If a listing takes over 100 ms, so
does SIGTERM, without waiting for the next. That listing then adds only the processes that are older than the signal, because a
handler may have started the others.

One signal to the process group would also kill the caller, and an unprivileged process may have no cgroup. The time therefore
still grows with the number of processes, and those beyond half of the descriptor limit take the slow path. It now has only those processes,
and no longer first reads `/proc` for all the others. The pipes of the process groups that descendants lead are used before both, so the
members of those need neither a descriptor nor a listing.

**Test:** `TestKnownDescendantIsKilledWithoutReadingProc`, `TestDescendantWithoutAPipeIsKilledThroughItsProcessGroup` and
`TestSIGTERMDoesNotWaitForASlowListing`.

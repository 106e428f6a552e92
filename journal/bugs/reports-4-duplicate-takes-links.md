# reports-4: an empty process with a member's name took its links

**Found by** the tester `reports`.

**Symptom.** With one of three voters stopped, a second process with the primary's `--name` and `--peers` stopped the cell for as long as it ran.

**Cause.** The transport gave a link to the newest connection that claimed the member's name and address.

**Fix.** A dialer also sends a random process ID. Before another ID replaces a working connection, the acceptor asks the process at the
member's address for its ID, refuses the dialer if they differ, and logs `two processes have --name` with the dialer's address. If that
address does not answer, the dialer is accepted, since it may be a rebooted member that can connect in only one direction. Incarnations
(reports-1) keep that safe.

**Cost.** One more handshake for such a connection, or 2 s if the reverse direction drops packets.

**Tests.** `TestDuplicateProcessTakesNoLinkFromTheMember` and `TestRebootedMemberTakesItsLink` in `internal/network/transport`.

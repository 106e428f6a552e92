# Review of assumptions and defaults

The packages were written in parallel against short interface descriptions. This review read the product code for what one
package assumes about another or about a library, and reread every caveat in `docs/`. It found the faults by reading.

## Faults

| Assumption | What happened | Fix | Test |
|---|---|---|---|
| A replica at the primary's revision has every acknowledged change | Rules, quotas and sessions change without a revision, so a lagging replica saved a backup without them and denied a permitted watch. A restarted engine is also "caught up" at delivery, before it has applied its log | `Usage.read_index`. Backups and watches wait for it, and the backup checks its own view | `TestLaggingReplicaDoesNotMissAChangeWithoutARevision`, `TestBackupRequiresTheReadIndex` |
| A backup knows the old cell's longest lease | A 60 s lease that began after the backup overlapped grants that resumed after 12 s | No grant for 2 minutes; `--grant-delay` | `TestRestoredCellOutlastsALeaseThatBeganAfterTheBackup` |
| A listed holder has a current sequencer | During a mass expiry, `GET /v1/locks/PATH?sequencer=N` returned 200 for an expired session | Always `CheckSequencer` | `TestSequencerOfListedButExpiredHolderIsStale` |
| A membership change is sent once (client) | The router resends it. The second copy of a completed removal returned `not_found` | `outcome_unknown` | `TestRejectionOfResentAdministrationIsAnUnknownOutcome` |
| A failed precondition precedes the effect | It was checked again after the proposal, which could still commit | `outcome_unknown` | `TestProposedRemovalIsNotReportedAsRejected` |
| Only a current primary answers `Administer` | A resumed, deposed primary answered from its old view, and confirmed a transfer to itself | It needs a read index first | `TestDeposedPrimaryDoesNotConfirmATransferToItself` |
| `unavailable` means not executed | An interrupted or slow `init` returned it after forming the cell | `outcome_unknown` | `TestInterruptedInitializationIsAnUnknownOutcome` |
| A keyed result outlives its resends | The retention could be 1 s, and the router resends for 10 s | At least 10 minutes | `TestResultRetentionOutlivesResends` |
| A principal without rules only gets `permission_denied` | A keyed close of an absent session charged the storage quota for 24 hours | Kept 10 minutes, uncharged | `TestPrincipalWithoutRulesUsesNoStorageQuota` |
| A rejection holds for every copy (Python client) | A body timeout was `invalid_argument` | `unavailable` | `TestBodyTimeoutIsNotARejection` |
| `WriteFile` with mode 0600 gives a private file | It keeps the mode and links of an existing file, and the temporary name of `export` is predictable | `O_EXCL` | `TestExportDoesNotWriteThroughAnExistingTemporaryFile` |
| Every HTTP write has a timeout | `/metrics` had none, and allows four scrapes at a time | Same timeout | `TestMetricsHaveAWriteTimeout` |
| The gateway's limits cover HTTP | Unsent responses and handshakes were unlimited | Shared buffer budget; a second token bucket | `TestUnreadHTTPResponsesStayWithinTheBufferLimit`, `TestHTTPHandshakesHaveTheirOwnRateLimit` |

Rejected options:

- One token bucket for both ports. A reconnect storm would delay HTTPS liveness probes by up to 2 s, beyond a 1 s probe timeout.
- Charging HTTP responses at the socket. It sees one 16 KiB TLS record while the handler holds the whole body.
- Deriving the restore delay from the backup's age. The old cell may have run until a moment ago.

## Confirmed in the source

| Assumption | Source |
|---|---|
| `Propose` copies its data, so the primary can reuse its buffer. This is undocumented and has a TODO to remove the copy, so `TestProposeCopiesItsData` guards upgrades | raft v3.7.0 `raft.go`, `appendEntry` |
| With asynchronous writes only durable entries are delivered, and none during a snapshot's installation | `rawnode.go`, `applyUnstableEntries`; `log.go`, `nextCommittedEnts` |
| A storage message has term, vote and commit together, or none | `rawnode.go`, `newStorageAppendMsg` |
| No campaign starts with an unapplied configuration change | `raft.go`, `hup` |
| `Open` flushes the replayed write-ahead log, so entries that a killed process left unsynced are durable before they are acknowledged | Pebble v2.1.7 `open.go` |
| An iterator copies its bounds | `iterator.go`, `processBounds` |
| Resumption checks the client's expiry and the current `ClientCAs`; ticket keys come from the outer configuration | Go 1.26.8 `crypto/tls`, `checkForResumption` and `ticketKeys` |
| `UnmarshalVT` copies strings and bytes and `UnmarshalVTUnsafe` aliases them. Both keep unknown fields, merge a repeated operation, size a packed list by the bytes received, and do not validate UTF-8 | vtprotobuf v0.6.0, `client_vtproto.pb.go` |
| The server bounds the TLS handshake, and clears the write deadline between requests | `net/http/server.go`, `conn.serve` |

### Assumptions added after v0.1.0

| Assumption | Source |
|---|---|
| A snapshot can be stepped in the name of the current primary, which accepts any index that continues in its log | `raft.go`, `restore` and the `MsgAppResp` case of `stepLeader` |
| A truncation past a follower's position causes a snapshot, not a panic | `raft.go`, `maybeSendAppend`; `log.go`, `slice` |
| Verifying another database's table uses no shared cache | Pebble `options.go`, `MakeReaderOptions` |
| `AvailBytes` is what an unprivileged process can use | Pebble `vfs/disk_usage_linux.go` |
| Both retransmission options survive `connect`. Timeouts are linear only for a thin stream. A delayed acknowledgement takes at most 40 ms or one round trip | A test socket; excerpts of Linux `tcp.c`, `tcp_timer.c` and `tcp_output.c` |
| `MADV_POPULATE_WRITE` changes no content, and needs Linux 5.14 | `madvise(2)` |
| A short nonblocking write to a socket pair is whole or `EAGAIN`, and `EPIPE` after the peer has closed | A test socket pair |

One was wrong: `ValidateBlockChecksums` skips a table's value blocks. With the default comparer they hold only overwritten
versions (`colblk_writer.go`), which no new reader can see, so the documentation was corrected and the code was not.

## Traced without finding a fault

- Client, router and state machine together apply a write at most once, and report "not executed" only if that holds for
  every copy, with hedges, relays, snapshots and engine restarts.
- A watch continues from the stored history after a reset in either direction, or ends with an error.
- The relay carries the caller, stored results are scoped to their principal, and a session's owner is checked before a replay.
- Unsafe decoding is used only on a cloned frame or on log entries. `validateText` checks UTF-8.
- No failed sync is retried. Both parent-death signals are set from a locked thread. Replica data, keys, backups and exports
  are created for their owner only.

The Linux items were judged from this project's code, without rereading the kernel's source.

## Remaining limits

- Leases need `CLOCK_BOOTTIME` to run. A hypervisor that freezes a guest together with its clock breaks the rate bound: the
  resumed primary can answer reads for the rest of its 50 ms lease. `--master-lease 0` removes that; a frozen client needs fencing.
- `/metrics` and `/v1/status` give totals and member addresses, but no path or content, to any valid certificate. Requiring
  `read` on `/` would give a scraper every file.
- A client whose endpoints include another cell with the same CA can adopt that cell while its own is unusable.
- `init` without a restore grants locks at once, also if clients of a destroyed cell still have leases. Sequencers fence them.

## Direct lookups, the write buffer and the commit path

A second review covered the changes to storage, state, consensus and routing after b0cbaf6, without shard groups. It found no lost
write and no stale read, and one wrong text: in format 2, an acquire in the entry that ends a lock-delay was told "held by another
session". 6bbbd85 had stored the correct text, and checksums omit it, so only a comparison of whole stores showed the difference
(`TestFormat2LockDelayLastsUntilItsDueWork`).

| Assumption | Why it holds |
|---|---|
| The first table with a key has its newest version | Pebble v2.1.7 `AllLevelsAndSublevels` starts at the newest sublevel, `Layout` lists index blocks in key order, and `PrefixBytes.Search` returns the first equal row |
| Lookups need no sequence numbers | Nothing is ingested, and each write is flushed and listed before the buffer stops hiding it. Views, range deletions, virtual tables and other key kinds go to Pebble |
| A rewritten blob file maps a block to a block and a row offset | `blob/blocks.go`, `RemapVirtualBlockID`. Tables and blob files come from one version |
| A truncated file causes no signal | Files are read with `pread`, not mapped |
| A state ahead of its log is safe | Its term is durable first, truncation stops at entries that the library has offered, the continuity record follows only syncs, and `alignLog` and `ReplayLog` accept it |
| A read confirmation cannot be reused | It names the router's process and request, counts by Raft ID against the voters of the answer, and comes only from an admitted replica |
| Renewal records are bounded | Each lasts only as long as a lease that it started, or the removal of that session |
| Credit cannot leak | The primary announces a bound and keeps no account. A lane always allows one request |

| Experiment | Result |
|---|---|
| 2,000 random logs of 60 entries, generated and applied by 6bbbd85, then by this code | Equal checksums and result codes at every entry. 28 stores differed. In a second sample, each differing store had a differing error text |
| The same logs with the upgrade at a random entry, in memory and on Pebble with constant flushes and random reopening | Equal responses, positions, digests and remaining leases |
| Chunks of the write buffer zeroed on release, in those runs, the tests of `kv` and `backup`, and a real cell | No reader held one |
| Every bit flip and truncation of a small table and its blob file, and lookups against `DB.Get` during flushes and compactions | The right value, or left to Pebble. `lookup_faults_test.go` keeps a sample |
| Five processes, upgraded from 6bbbd85 by SIGKILL, under conditional keyed writes, reads, renewals and abandoned locks: 81 rounds of pauses, kills of one or all (also without continuity records), transfers, member replacements, `cp -a` rollbacks, flipped and truncated files, full disks and backups | 39,000 writes, 115,000 reads and 290 grants. None was lost, stale, repeated or early, and no renewing session expired |

A power loss with the state ahead of the log and the deferral of renewals were only read, not tried on a real cell. These limits were seen:

- A replica with a full disk does not relay. Requests that reach it wait until it can open its directory, or time out.
- An idle backup stores the commit of its last entry only with the next write or state flush, up to 10 s later. After a crash in that
  time, a cold start that loses just this entry is not reported as a conflict there.

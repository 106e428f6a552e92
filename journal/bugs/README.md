# Bugs

There is one entry for each bug that was found in `3a6293b` or later. An entry's name begins with the name of the tester, a model,
that found the bug. A title says "open" if the bug was open when the entry was written. [Known issues](../../docs/known-issues.md) lists the bugs that are open today.

- [outcomes](outcomes.md) has the result for each listed limit, eased test and lead of `3a6293b`.
- [leads-elections-and-counters](leads-elections-and-counters.md) and [leads-full-disks](leads-full-disks.md) have the results of later leads.
- [failures-seen-once](failures-seen-once.md) lists the test failures without a known cause.
- [cost-of-the-fixes](../measurements/cost-of-the-fixes.md) has the effect of the fixes on speed.

## Elections, cold starts and membership

- [ballots-1: a fence stopped a connected, verified majority](ballots-1-fence-stops-a-verified-majority.md)
- [ballots-2: a reboot erased a fence, and a truthful confirmation lost a write](ballots-2-reboot-erases-fences.md)
- [consensus-1: a voter never learned the addresses that changed in its absence](consensus-1-absent-voter-misses-new-addresses.md)
- [consensus-2: a distant replica never voted again after a disk replacement](consensus-2-distant-learner-is-never-promoted.md)
- [consensus-3: two cold starts used the same terms](consensus-3-cold-starts-share-a-term.md)
- [consensus-4: a partly connected voter blocked the cold start of four others](consensus-4-partly-connected-voter-blocks-cold-start.md)
- [consensus-5: `check-stop` and `member remove` counted a voter that was far behind](consensus-5-lagging-voter-counts-as-healthy.md)
- [consensus-6: a second cold start repeated a sequencer](consensus-6-cold-start-repeats-sequencers.md)
- [consensus-7: an earlier continuity record verified a reverted disk](consensus-7-earlier-record-verifies-reverted-disk.md)
- [consensus-8: `init` after a wipe granted a lock that was still held](consensus-8-init-after-wipe-grants-held-lock.md)
- [A member of another cell made a wiped cell lose its generation](continuity-record-of-another-cell.md)
- [elections-1: a removed voter reported a clone](elections-1-removed-voter-reports-a-clone.md)
- [elections-2: a crash loop of the voter with the longest log blocks a cold start (open)](elections-2-crash-loop-blocks-cold-start.md)
- [fences-1: a late vote split the first commit, and removed a fence early](fences-1-late-vote-splits-the-first-commit.md)
- [fences-2 and fences-3: a fence excluded a healthy voter without any clone](fences-2-fence-excludes-a-later-start.md)
- [fences-4: the voter of a forgotten cold start counted in one with the same term](fences-4-cold-start-reuses-a-term.md)
- [incarnations-1: relayed membership changes let two of five voters elect a primary](incarnations-1-relayed-membership-changes.md)
- [incarnations-2: the holder of the longest log sent no suffix to a verified neighbor](incarnations-2-verified-neighbor-gets-no-suffix.md)
- [incarnations-3: a surviving gateway-only member gave the destroyed cell to an emptied voter](incarnations-3-survivor-captures-emptied-voter.md)
- [known-17: two old disks lose a write, and its last holder did not report that](known-17-lost-write-is-not-reported.md)
- [known-20: a majority waits for an operator after a reboot or a dispute](known-20-majority-waits-for-an-operator.md)
- [A new primary published a member directory without the other members' addresses](new-primary-drops-addresses.md)
- [operator-5: a voter that was added again hid the lost writes](operator-5-readded-voter-hides-lost-writes.md)
- [operator-6: a replaced machine that booted again kept its replacement from joining](operator-6-replaced-machine-blocks-replacement.md)
- [operator-8: `status` was healthy with two voters stopped](operator-8-status-unchecked-members.md)
- [operator-10: two concurrent membership commands passed the majority check](operator-10-concurrent-membership-changes.md)
- [operator-11: a returning voter spread a membership that the cell had lost](operator-11-lost-membership-returns.md)
- [quorum-1: a cold start waited for a whole catch-up](quorum-1-cold-start-waits-for-catch-up.md)
- [quorum-2: a replica took its own admission for that of a clone](quorum-2-own-admission-outdates-disk.md)
- [reports-1: a clone that voted beside a lagging voter gave two primaries](reports-1-clone-beside-a-lagging-voter.md)
- [reports-1: a cloned member gave the cell two primaries](reports-1-cloned-member-splits-cell.md)
- [reports-3: a descriptor shortage at a start left a stale continuity record](reports-3-stale-continuity-record.md)
- [reports-4: an empty process with a member's name took its links](reports-4-duplicate-takes-links.md)
- [slow-majority: a bare majority with one slow disk elected no primary](slow-majority-elects-no-primary.md)
- [suffixes-1: a relayed log suffix that had to be read from the disk was never sent](suffixes-1-relay-from-the-disk.md)
- [votes-1: a late vote behind large writes blocked the first commit](votes-1-late-vote-blocks-the-first-commit.md)

## Session leases

- [chronicles-1: a short restart of a majority extends every session by a full lease (open)](chronicles-1-majority-restart-extends-leases.md)
- [extensions-1: an admission that waited in a socket hid an outage](extensions-1-delayed-admission-hides-an-outage.md)
- [extensions-2: an acknowledgement that waited in a socket hid an outage](extensions-2-delayed-acknowledgement-hides-an-outage.md)
- [extensions-3: an extension that never committed hid an outage](extensions-3-replaced-extension-hides-an-outage.md)
- [histories-1: a first heartbeat that waited in a socket hid an outage](histories-1-delayed-first-heartbeat-hides-an-outage.md)
- [histories-2: the first commit of a cold start hid the outage](histories-2-first-commit-of-a-cold-start-hides-an-outage.md)
- [history-3: an outage extended no session](history-3-outage-extends-no-session.md)
- [Failovers with a backlog of connections delay a takeover](known-3-slow-lease-clock-during-failovers.md)
- [known-19: a guest that is paused with its clock trusts an ended lease](known-19-stopped-clock.md)
- [renewals-1: a cut-off member extended the lease of a crashed client (narrowed, open)](renewals-1-cut-off-member-extends-a-lease.md)
- [seed-727: two quick failovers extended the session leases](seed-727-failover-extends-leases.md)
- [timelines-1: an admission that committed before the extension hid an outage](timelines-1-admission-hides-an-outage.md)
- [timelines-2: a failover after a late admission extended every lease](timelines-2-late-admission-extends-the-leases.md)
- [timelines-3: a stamp from before an outage hid that outage](timelines-3-earlier-stamp-hides-an-outage.md)
- [timelines-4: one outage was compensated twice](timelines-4-outage-is-compensated-twice.md)

## Storage and corruption

- [damaged-primary: a damaged and a diverged voter pass the role between them](damaged-primary.md)
- [damage-1: a listing of damaged content stopped a sole voter](damage-1-listing-stops-sole-voter.md)
- [damage-2 and damage-3: a sole voter served despite known damage](damage-2-restart-forgets-damage.md)
- [damage-4: bad sectors made a majority set its data aside](damage-4-bad-sectors-on-a-majority.md)
- [A misdirected write made a replica serve replaced content](durability-1-misdirected-write-serves-stale-files.md)
- [A snapshot copied a damaged hash index](durability-2-snapshot-copies-damaged-index.md)
- [One changed bit in a key gave stale reads](durability-3-changed-key-serves-stale-file.md)
- [durability-4: an unreadable sector was never repaired](durability-4-bad-sector-is-never-repaired.md)
- [examiner-1: `member transfer-primary NAME` to a damaged voter caused a storm of elections](examiner-1-named-transfer-to-a-damaged-voter.md)
- [exhaustion-1: an overwrite did not end damage on the disk](exhaustion-1-overwrite-does-not-end-damage.md)
- [exhaustion-3: a damaged partition grew until every voter set its data aside](exhaustion-3-damaged-partition-grows.md)
- [fences-5: a damaged result made a sole voter set its data aside](fences-5-damaged-result-sets-data-aside.md)
- [known-5: two seeds ended in a dispute that had no cause any more](known-5-dispute-outlasts-its-cause.md)
- [The only running copy spreads its divergence](known-13-only-copy-spreads-divergence.md)
- [A sole voter decided mutations from a record that it knew to be damaged](known-14-sole-voter-decides-on-known-damage.md)
- [Reads showed damaged records until the next scrub](known-15-reads-of-unverified-records.md)
- [migrations-1: one failed read during a range deletion set intact data aside](migrations-1-failed-read-looks-like-damage.md)
- [migrations-2, overlaps-1, overlaps-2: `member remove` of the only intact voter caused a storm of elections](migrations-2-removal-of-the-only-intact-voter.md)
- [reports-2: running replicas overwrote their repaired volumes](reports-2-remounted-volume-is-overwritten.md)
- [storage-1: a starting replica truncated entries that its state had not flushed](storage-1-log-truncated-beyond-durable-state.md)
- [storage-2: a replica never caught up if verifying a snapshot took 2 minutes](storage-2-slow-snapshot-verification.md)
- [upgrades-1: the steps for `no_intact_state` started no scrub beside a gateway-only member](upgrades-1-backup-skips-the-damaged-voter.md)

## Full disks

- [auditor-1: `lockcell rm` was refused on exhausted disks because of its own key](auditor-1-rm-refused-on-exhausted-disks.md)
- [auditor-8: full disks refused cordons, pins, costs and disabling](auditor-8-full-disks-refuse-administration.md)
- [comparer-1: keyed rejections beyond a user's bound are not final (open)](comparer-1-excess-rejections-are-not-final.md)
- [A full cell refused `cordon` and `disable`](core-6-full-cell-refuses-cordons.md)
- [disks-2: a replica panicked when its storage failed under load](disks-2-panic-without-storage.md)
- [disks-4: on full disks, a granted keyed wait never returned its sequencer](disks-4-full-cell-refuses-a-withdrawal.md)
- [disks-5: keyed deletes escaped the share of results](disks-5-keyed-deletes-escape-the-share.md)
- [exhaustion-2: a cell that reached state format 5 on exhausted disks admitted no session](exhaustion-2-upgrade-refuses-all-sessions.md)
- [grants-1: shards were revoked for a grant that was then deferred](grants-1-revocation-for-a-deferred-grant.md)
- [grants-2: the repeat of a wait was refused on full disks, and its waiter stayed](grants-2-repeated-wait-refused-on-full-disks.md)
- [grants-4: deferred grants overran the disks when the refusals ended](grants-4-deferred-grants-overrun-the-disks.md)
- [known-20: a replica whose disk is full stayed down and did not relay](known-20-full-replica-does-not-relay.md)
- [reserve-1: requests within the allowances stopped a cell with small disks](reserve-1-allowances-stop-a-small-cell.md)
- [reviewer-1: `rm -r` stops a cell whose space for deletions another program has taken (narrowed, open)](reviewer-1-deletions-fill-the-disks.md)
- [runbooks-1: grants to queued waiters stopped a full cell for good](runbooks-1-grants-to-waiters-fill-the-disks.md)
- [runbooks-2: one worker's join and close stopped a full cell for good](runbooks-2-shard-grants-fill-the-disks.md)
- [runbooks-4: requests within the allowances still stopped a cell with exhausted disks](runbooks-4-small-exhausted-disks-still-fail.md)
- [storage-3: `rm` stopped a full cell for good](storage-3-rm-stops-a-full-cell.md)
- [storage-4: beside a paged read, deletions consumed the reserve](storage-4-views-consume-the-reserve.md)
- [storage-5: the results of refused writes stopped a full cell for good](storage-5-refused-writes-fill-the-disks.md)
- [volumes-1: refused writes on exhausted disks starved the renewals](volumes-1-refused-writes-starve-renewals.md)
- [waits-1: cancellations without an effect stopped a full cell](waits-1-cancellations-stop-a-full-cell.md)

## Backup files, restores and upgrades

- [chronicles-2: `status` does not say why a member of an earlier release stays a learner (open)](chronicles-2-earlier-release-waits-silently.md)
- [durability-5: `backup extract` wrote to the survivor's directory](durability-5-extract-writes-to-its-source.md)
- [durability-6: `extract` and `restore` decided a dispute by chance](durability-6-restore-decides-a-dispute.md)
- [`backup extract` refused the only copy of lost writes](lost-history-stores-dispute.md)
- [operator-1: a second restore lowered or repeated sequencers](operator-1-restore-lowers-sequencers.md)
- [operator-4: of two overlapping saves, the older replaced the newer](operator-4-older-backup-replaces-newer.md)
- [operator-7: after a conversion failed on a full disk, 6bbbd85 set the data aside](operator-7-failed-conversion-blocks-downgrade.md)
- [operator-9: an unfinished upgrade had no condition](operator-9-pending-upgrade-has-no-condition.md)
- [operator-12: a removed member made restored replicas join the destroyed cell](operator-12-removed-member-captures-restored-cell.md)
- [operator-12: any surviving member made restored replicas join the destroyed cell](operator-12-survivor-captures-restored-cell.md)
- [quorum-3: the upgrade and a restore derived different offsets](quorum-3-two-offsets-for-one-floor.md)
- [reboots-1 and reboots-2: the offset depended on the state that gave it](reboots-1-offset-depends-on-the-state.md)
- [reports-5: an empty replica refused requests of format 4](reports-5-empty-replica-refuses-requests.md)
- [reports-8: the format upgrade trusted an old report](reports-8-upgrade-trusts-old-report.md)
- [runbooks-3: `backup save` reported a full local disk as an unavailable cell](runbooks-3-backup-save-blames-the-cell.md)
- [space-2: a paused `backup save` blocked others beyond their timeout](space-2-paused-save-blocks-others.md)
- [standby-1: two sets of standby members formed cells of one generation](standby-1-two-promotions-share-a-generation.md)
- [standby-2: a new client wrote to the cell that a promotion had replaced](standby-2-new-client-uses-the-replaced-cell.md)
- [standby-3: an added gateway-only member did not follow a promotion](standby-3-added-gateway-does-not-follow.md)
- [upgrades-2: the removal of the last voter of an earlier release started the upgrade too early](upgrades-2-removal-starts-the-upgrade-early.md)
- [upgrades-3: `backup restore` refused the extracts of one cell's survivors](upgrades-3-survivors-appear-unrelated.md)

## Overload and the request path

- [consensus-9: a rejected keyed write executed 10 minutes later](consensus-9-keyed-rejection-executes-later.md)
- [guards-1: a burst of status requests stalled consensus](guards-1-status-flood.md)
- [history-5: a backup that reached only the primary served no read](history-5-backup-serves-no-read.md)
- [A takeover behind a packet limit took over 14 s](known-1-takeover-behind-a-packet-limit.md)
- [The backlog of a new primary caused a second election](backlog-deposes-a-new-primary.md)
- [known-4: full links put healthy sessions in jeopardy (open)](known-4-jeopardy-on-full-links.md)
- [known-7: operations did not finish under overload through gateways (not reproduced as a hang)](known-7-overload-through-gateways.md)
- [operator-3: a quota read looped in an old primary](operator-3-relayed-quota-read.md)
- [slow-link: a subscriber behind a slow link changed its parent without end (narrowed, open)](slow-link-subscriber-never-catches-up.md)
- [windows-1: writes that timed out lengthened the primary's queue, and starved the renewals](windows-1-expired-writes-starve-renewals.md)

## Shard groups

- [A drain gave shards to the dead sessions of a crash loop](core-1-drain-to-dead-sessions.md)
- [A bad worker that restarted got a good shard blamed](core-2-restarted-worker-counts-as-several.md)
- [One unloadable shard kept all others from a new worker](core-3-unloadable-shard-starves-new-worker.md)
- [Expired reports of failures revoked healthy shards](core-4-expired-reports-revoke-healthy-shards.md)
- [A starting group ignored a new start delay](core-5-lowered-start-delay-is-ignored.md)
- [A group's page exceeded the frame](core-7-group-page-exceeds-frame.md)
- [The outage of a shared database left all shards unowned](core-8-dependency-outage-revokes-all-shards.md)
- [A pin moved a shard whose preparation had failed](core-9-pin-ignores-failed-preparation.md)
- [fleets-1: a good shard moved to a bad worker and stayed there](fleets-1-good-shard-moves-to-a-bad-worker.md)
- [fleets-3: every retry of a blamed shard went to one bad worker](fleets-3-retries-stay-on-a-bad-worker.md)
- [fleets-5: one bad shard let a crash loop keep good shards](fleets-5-crash-loop-beside-a-bad-shard.md)
- [Bad shards at a stride counted as an outage of all shards](groups-1-strided-bad-shards.md)
- [After a fleet's crash, one worker with a new name got every shard](groups-2-new-worker-gets-every-shard.md)
- [A raised start delay put a granted group back into its start](groups-3-raised-start-delay.md)
- [groups-4: after one bad worker, one bad shard made all workers failing](groups-4-bad-worker-hides-bad-shard.md)
- [groups-5: before format 5, crashes of COMMAND got a healthy shard blamed](groups-5-command-crash-blames-shard.md)
- [A crashed worker's shard skipped idle standby workers](groups-6-crash-skips-standby-workers.md)
- [A group that had shrunk kept the memory of its largest size](guards-8-shrunk-group-keeps-its-memory.md)
- [`shards show` never succeeded for a large group](guards-13-group-page-exceeds-frame.md)
- [handlers-3: a drain shortly after a shared outage moved nearly every shard](handlers-3-drain-after-an-outage-moves-every-shard.md)
- [handlers-4: retries of a shard that fails slowly move healthy shards](handlers-4-slow-retries-move-healthy-shards.md)
- [handlers-6: during a shared outage, a bad worker got all shards when its backoff ended](handlers-6-bad-worker-gets-all-shards-in-an-outage.md)
- [handovers-1: the start of a shared outage clears a bad worker](handovers-1-outage-clears-a-bad-worker.md)
- [handovers-2: a resize or a new worker just after a shared outage moves most shards](handovers-2-resize-after-an-outage.md)
- [known-8: a hanging worker inherited a crashed worker's shards](known-8-hanging-successor-and-crashing-shard.md)
- [operator-2: `filter=unserved` returned the served shards](operator-2-relayed-shard-filter.md)
- [placement-1: the planner repeated a refused command without end](placement-1-repeated-forget-failures.md)
- [placement-2: failures on workers that had left kept all shards from a new one](placement-2-departed-suspects.md)
- [placement-4: after each backoff, a bad worker interrupted its whole share](placement-4-failing-worker-gets-its-whole-share.md)
- [rebalancing-1: a repaired shard stays unserved for minutes beside idle bad workers](rebalancing-1-retries-go-to-idle-bad-workers.md)
- [rebalancing-2: an old failure keeps a good shard on a bad worker](rebalancing-2-old-failure-keeps-a-shard-on-a-bad-worker.md)
- [A disabled shard was granted](reports-6-disabled-shard-is-granted.md)
- [A repeated join ignored `prepares`](reports-7-repeated-join-ignores-prepares.md)
- [reports-9: after an outage, the crash backoff applied to the wrong workers](reports-9-outage-hides-a-restart.md)
- [tenants-2: restarts that shared a name counted as a crash loop](tenants-2-shared-name-is-no-crash-loop.md)
- [tenants-3: shards that had recovered were not balanced for five minutes](tenants-3-recovered-shards-are-not-balanced.md)
- [tenants-5: one shard without a worker hid the outage of a dependency](tenants-5-shard-without-worker-hides-outage.md)
- [waits-3: early in a crash loop, a drain gave shards to dead sessions](waits-3-drain-early-in-a-crash-loop.md)
- [workers-1: one bad worker took the recovered shards of a group out of service](workers-1-bad-worker-blames-recovered-shards.md)
- [workers-2: after staggered crashes, one new worker got 13 times its share](workers-2-staggered-crashes-lose-shares.md)

## The HTTP API

- [clients-2: a delayed acquire ended its own repeat with `cancelled`](clients-2-delayed-acquire-cancels-its-repeat.md)
- [clients-5: a repeat with `wait_ms: 0` returned `lock_held`, and the session got the lock later](clients-5-repeat-without-wait-hides-its-waiter.md)
- [commands-3: 48 concurrent uploads of one host were refused](commands-3-concurrent-uploads-are-refused.md)
- [disks-1: an acquire with `wait_ms` on a replica with a full disk hid its grant](disks-1-wait-on-a-full-replica-hides-its-grant.md)
- [guards-2: HTTP/2 streams exhausted the memory](guards-2-http2-stream-memory.md)
- [guards-3: one client took the whole budget of request bodies](guards-3-http-body-budget.md)
- [guards-4: one principal blocked the HTTP/1.1 queue](guards-4-http1-shared-queue.md)
- [history-1: a late withdrawal removed the waiter of a later acquire](history-1-late-withdrawal.md)
- [HTTP/2 sent a renewal's body last, and late trailers ended the connection](lead-http2-small-bodies-and-trailers.md)
- [An overloaded `wait_ms` acquire removed an earlier queue position](lead-overloaded-wait-removes-position.md)
- [`"conditions": null` made a transaction unconditional](null-conditions.md)
- [record-1: one acquire with `wait_ms` was granted twice](record-1-wait-granted-twice.md)
- [record-2: an open `wait_ms` acquire undid an acknowledged cancellation](record-2-cancelled-wait-rejoins-queue.md)
- [record-3: after 64 disconnects, a keyed wait got `lock_held` for a free lock](record-3-keyed-wait-attempt-limit.md)
- [tenants-8: a burst of events closed the HTTP/2 connections of watchers that were reading](tenants-8-http2-watch-eviction.md)
- [An error named the wrong JSON type](transcripts-lead-wrong-json-type-in-an-error.md)

## Security and quotas

- [Under TLS, a member advertised an address that its certificate lacked](advertised-host-under-tls.md)
- [One principal's empty groups blocked all others](core-10-empty-groups-use-up-the-shard-limit.md)
- [grants-3: the first member of a grown cell started without `clientAuth`](grants-3-first-member-without-client-usage.md)
- [Shard groups escaped the quotas of teams](guards-5-groups-escape-scoped-quotas.md)
- [guards-6: an unusable certificate was reloaded](guards-6-invalid-certificate-is-reloaded.md)
- [guards-7: connections without a certificate kept their slots](guards-7-unauthenticated-connections.md)
- [guards-9: an intermediate CA expired without a warning](guards-9-intermediate-expires-unreported.md)
- [guards-10: a waiter was granted a lock after its rule was removed](guards-10-grant-after-rule-removal.md)
- [guards-11: audit records omitted what was changed](guards-11-audit-omits-target.md)
- [guards-12: four unread scrapes blocked all others](guards-12-metrics-slots.md)
- [handovers-3: a shard is granted to a successor whose access rule was just removed](handovers-3-successor-outlives-its-rule.md)
- [The handshake timeout had no test](known-2-untested-handshake-timeout.md)
- [known-6: the results of keyed requests escaped scoped quotas](known-6-keyed-results-escape-quotas.md)
- [known-21: `dev` served every local user, pods share their keys, and a crash loses audit records](known-21-keys-insecure-and-audit.md)
- [A backup file was still sent after its access rule was removed](lead-backup-outlives-its-rule.md)
- [placement-5: `--insecure` did not reach the commands inside `lock`](placement-5-insecure-is-not-inherited.md)
- [principal-limits: one principal could take all watches, backups or access rules](principal-limits-one-principal-takes-all-watches.md)
- [space-1: setting the costs of shards was refused at a full quota](space-1-costs-refused-at-a-full-quota.md)
- [successors-1: after the removal of an access rule, the repeat of an acquire hid its grant](successors-1-denial-hides-a-claim.md)
- [tenants-1: a replica loaded a certificate without `clientAuth`](tenants-1-certificate-without-client-usage.md)
- [tenants-7: a waiter whose rule was removed was not told so](tenants-7-waiter-is-not-told-of-its-denial.md)
- [tenants-9: `quota show` and `status` omitted the shards of groups](tenants-9-shards-in-quota-reports.md)

## The Go client

- [removed-members: a new client closed its only serving connections](removed-members.md)
- [balancers-1: clients left a healthy cell for an unrelated one behind their load balancer](balancers-1-unrelated-cell-with-the-same-addresses.md)
- [clients-1: behind a load balancer, Go clients left healthy replicas for a paused one](clients-1-redial-reaches-a-paused-replica.md)
- [clients-3: a removed voter that still ran kept Python clients from a restored cell](clients-3-removed-voter-blocks-a-restore.md)
- [clients-4: new clients do not follow the restore of a cell of 3a6293b (open)](clients-4-restore-of-an-earlier-release.md)
- [`election.Run` stopped after an expiry](connectors-1-election-stops.md)
- [A descriptor shortage skipped the Go client's user check](connectors-4-go-user-check.md)
- [connectors-6: a survived deadline failed a later handover](connectors-6-survived-deadline.md)
- [Open writes were executed on a restored cell](goclient-1-open-writes-cross-a-restore.md)
- [A release timeout stopped a shard worker permanently](goclient-2-release-timeout-stops-worker.md)
- [The release timeout ignored jeopardy](goclient-3-release-timeout-after-jeopardy.md)
- [Clients did not return to a gateway-only member](goclient-4-clients-do-not-return.md)
- [The dial budget cost healthy clients their sessions](goclient-5-dial-budget-loses-sessions.md)
- [Old handshake rejections failed calls](goclient-6-stale-rejections.md)
- [A running client moved to an unrelated cell](goclient-7-client-adopts-another-cell.md)
- [`Close` did not wait for the work of an expired session](goclient-8-close-skips-work.md)
- [Some errors matched no class](goclient-9-errors-without-class.md)
- [Dials of dead machines used up short leases](history-2-dead-machines-block-dials.md)
- [A dormant connection hid the restart of its replica](history-4-dormant-connection.md)
- [The Go client stayed on a gateway that could not serve it](lead-client-stays-on-one-gateway.md)
- [Refused handshakes bypassed the dial budget](lead-refused-handshakes-bypass-the-dial-budget.md)
- [libraries-1, libraries-3: a refused report blocked a worker's retries, releases and drain](libraries-1-refused-reports-block-workers.md)
- [libraries-4: a write lost its guard when the client replaced its internal session](libraries-4-retry-drops-the-file-guard.md)
- [A load balancer that selected a paused replica blocked the Go client for 15 s](load-balancer-selects-paused-replica.md)
- [Clients of a surviving minority dialed the dead majority twice a second](majority-loss-dial-rate.md)
- [placement-3: a Go worker joined again during `Client.Close`](placement-3-join-during-close.md)
- [reboots-3, -4 and -5: a paused backup behind a load balancer expires sessions](reboots-3-paused-backup-behind-a-load-balancer.md)
- [A second join without `Prepare` made the Go client panic](reports-7-go-client-panic.md)
- [stale-rejection: calls failed with `ErrUnauthenticated` after the credentials had become valid](stale-rejection-fails-new-calls.md)
- [tenants-4: a dial during a certificate renewal ended calls for good](tenants-4-dial-during-a-certificate-renewal.md)

## The Python client

- [balancers-2: a new connection during a certificate renewal ended Python calls](balancers-2-python-dial-during-a-certificate-renewal.md)
- [connectors-4: a descriptor shortage skipped the Python client's user check](connectors-4-python-user-check.md)
- [fleets-2: a Python worker never started a shard that it got at its thread limit](fleets-2-shard-granted-at-the-thread-limit.md)
- [handlers-1: after a drain in jeopardy, one slow Python handler kept all shards of its worker](handlers-1-slow-handler-keeps-all-shards.md)
- [handlers-2: a Python worker that joined again at its thread limit stopped permanently](handlers-2-rejoin-at-the-thread-limit.md)
- [ledger-1: Python clients with TLS and little CPU lose sessions after an outage](ledger-1-python-dials-with-little-cpu.md)
- [python-1: acknowledged writes went to another cell](python-1-uninitialized-replica-captures-client.md)
- [python-1b: a pause of its cell moved a client to another cell](python-1b-paused-cell-loses-clients.md)
- [python-2: a shard stayed active after it had moved](python-2-stale-shard-stays-active.md)
- [python-3: a refused release left a lock held](python-3-refused-release-leaks-lock.md)
- [python-4: behind nginx, a paused minority cost sessions their locks](python-4-nginx-uses-silent-replicas.md)
- [python-5: workers stopped for good after a restore](python-5-restore-stops-workers.md)
- [python-6: `close()` in a signal handler blocked for 30 s](python-6-close-in-signal-handler-blocks.md)
- [python-7: a handler that raised `asyncio.CancelledError` was not reported](python-7-cancelled-handler-is-not-reported.md)
- [python-8: a paused replica removed a later queue position](python-8-late-withdrawal-after-a-pause.md)
- [python-9: a keyed repeat reported no effect for a write that took effect](python-9-keyed-repeat-reports-no-effect.md)
- [python-10: at the thread limit, a failed release was never repeated](python-10-thread-limit-leaks-lock.md)
- [python-11: `KeyboardInterrupt` in `acquire` reserved the path for good](python-11-interrupt-leaks-claim.md)
- [python-12: a keyed copy with `wait_ms: 0` was rejected](python-12-keyed-copy-without-wait.md)
- [python-13: a client that only held a session stayed on the voters](python-13-discovery-waits-for-a-request.md)

## The command line

- [A crashing COMMAND of `shards run` got its share after every restart](cli-1-crashing-command-is-no-crash.md)
- [cli-2: a request ID could not be repeated under `lock`](cli-2-repeat-under-a-new-grant.md)
- [cli-3: `import` replaced a live ephemeral file](cli-3-import-replaces-ephemeral.md)
- [cli-4: an empty `/dev/stdin` erased a file](cli-4-empty-stream-erases.md)
- [cli-8: a COMMAND with thousands of threads outlived its shards](cli-8-supervisor-backlog.md)
- [cli-9: `lock` ended a healthy COMMAND with thousands of threads](cli-9-healthy-job-killed.md)
- [cli-17: nested `lock` commands delivered one signal twice](cli-17-nested-lock-signal.md)
- [cli-18: invalid `import` input exited with code 1](cli-18-import-exit-code.md)
- [A wrapper script hid the failure of its worker](cli-21-wrapper-hides-failure.md)
- [cli-23: two paths with unpaired surrogates became one](cli-23-unpaired-surrogates.md)
- [cli-24: `watch --count` stopped within a revision](cli-24-watch-count-splits-revision.md)
- [`confirm-disks` just after a start waited for its whole timeout](cli-lead-confirm-disks-during-start.md)
- [commands-1: with thousands of processes, a descendant outlived the lock](commands-1-many-processes-outlive-lock.md)
- [commands-2: above the storage quota, a guarded import could not shrink a file](commands-2-guarded-import-above-quota.md)
- [commands-4: `import --atomic --prune` failed beside ephemeral heartbeats](commands-4-prune-beside-ephemeral-writes.md)
- [commands-6: the repeat of an empty `put --request-id` denied its effect](commands-6-repeated-empty-put.md)
- [connectors-3: a closed standard error killed `lock`](connectors-3-lock-broken-pipe.md)
- [connectors-5: `shards run` dropped the second signal](connectors-5-second-signal-dropped.md)
- [connectors-7: a partial `rm -r` claimed to have had no effect](connectors-7-partial-tree-exit-code.md)
- [connectors-8: `export` left wrong content behind a symbolic link](connectors-8-export-follows-links.md)
- [Ctrl-C on a pipeline stored its truncated input](connectors-lead-interrupted-pipeline.md)
- [fleets-4: a wrapper with an EXIT trap hides the failure of its worker (open)](fleets-4-wrapper-with-an-exit-trap.md)
- [known-9: SIGTERM raced with a routine timeout](known-9-signal-races-timeout.md)
- [known-10: variables removed a fence or kept an override on](known-10-unsafe-variables.md)
- [known-16: the checks of `import --atomic` and of an empty `put` were not atomic](known-16-guards-were-not-atomic.md)
- [known-18: descendants outlived `lock` if it and its supervisor were both killed](known-18-both-processes-killed.md)
- [libraries-2: after COMMAND has survived the lease's SIGTERM, `shards run` replaced its exit code](libraries-2-stale-missed-deadline.md)
- [`lock` ended a stopped process of its caller](lock-hangs-up-a-stopped-process.md)
- [record-4: above the storage quota, `lockcell put` could not shrink a file](record-4-full-quota-refuses-shrinking-put.md)

## Mirrors

- [cli-5: an unremovable version stopped `mirror` for good](cli-5-unremovable-version.md)
- [cli-6: a directory in place of a link stopped `mirror` for good](cli-6-directory-in-place-of-link.md)
- [cli-7: no repair while a state was skipped](cli-7-no-repair-while-skipping.md)
- [cli-16: `mirror --once` ignored `--timeout`](cli-16-mirror-once-timeout.md)
- [A mirror's COMMAND survived SIGKILL of the mirror](cli-lead-mirror-command-survives.md)
- [commands-5: a changed `configmap/..data` stopped `mirror` at every start](commands-5-changed-data-link.md)
- [connectors-2: a power loss removed the mirror's link](connectors-2-mirror-link-after-power-loss.md)
- [tenants-6: `mirror` deleted the files of a user's copied `configmap`](tenants-6-copied-configmap-is-deleted.md)
- [waits-2: `mirror` deleted a user's files in `configmap`](waits-2-mirror-deletes-own-configmap.md)
- [workers-3: `mirror` did not start on its directory without read or search permission](workers-3-mirror-cannot-open-its-directory.md)

## The drill

- [A partition that named the majority excused P6 violations](cli-10-partition-names-majority.md)
- [A loss of the majority inside a partition was not checked](cli-11-majority-loss-not-checked.md)
- [Workers that a replica fault cut off counted as healthy](cli-12-pinned-worker-false-violation.md)
- [cli-13: a second drill deleted files that resembled results](cli-13-drill-deletes-similar-names.md)
- [A drill passed without injecting its fault](cli-14-fault-not-injected.md)
- [cli-15: a drill deleted files of the user's command](cli-15-drill-deletes-command-data.md)
- [The checker counted an added member as a voter before its promotion](cli-19-learner-counted-as-voter.md)
- [A restart that never became ready counted as a running replica](cli-20-unfinished-restart.md)
- [`unlimitcpu` kept the limit of a stopped replica](cli-22-unlimitcpu-keeps-limit.md)
- [An aborted drill reported its shards as never served](drill-aborted-group.md)
- [The checker allowed a whole extra lease after any stall](drill-takeover-bound.md)
- [The report hid an outage, and the group page hid workers and a reason](known-11-report-and-group-page.md)
- [drill.md stated a latency that no recorded run met](known-12-bursts-latency.md)
- [known-12: documents contradicted each other](known-12-contradicting-documents.md)
- [seed-330010660: the simulation failed a shard in its documented backoff](seed-330010660-backoff-outlasts-the-check.md)

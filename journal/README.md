# Journal

Each entry records one decision as it was made: the problem, the options with their measurements, and what failed.
Figures and names are those of that time. The [manual](../README.md) describes today's product.

A decision that a later one has replaced is marked **superseded** or **partly superseded**.

## Elections and recovery

- [elections-and-recovery](elections-and-recovery.md): One exchange of statuses serves elections, admission and cold starts.
- [cold-start](cold-start.md): A record on tmpfs and larger quorums let a cold start survive an old disk.
- [crash-hint](crash-hint.md): Companion processes tell the peers of a crash before the kernel does.
- [regions](regions.md): Send windows, congestion control and elections on distant links.
- [primary-placement](primary-placement.md): Each voter estimates its latency as the primary, which decides elections and transfers.
- [idle-cell-and-stalls](idle-cell-and-stalls.md): Short stalls start no election, and an idle cell does little work.
- [failover-tuning](failover-tuning.md): What each change gained on the way from the baseline to a fast failover.
- [nonblocking-consensus](nonblocking-consensus.md): Consensus never waits for a disk.
- [consensus-packages](consensus-packages.md): The rules of consensus are packages that cannot reach the Raft library.
- [repeated-probes](repeated-probes.md): A repeated Raft probe has no entries.
- [large-state-catch-up](large-state-catch-up.md): How a replica catches up with a state of many gigabytes. **Partly superseded** by [confirmed-answers](confirmed-answers.md).
- [generations](generations.md): A restored cell counts 2⁴⁵ ahead, so the cell that it replaced cannot outrank it.
- [standby-members](standby-members.md): A subscriber in another region keeps a durable copy, and a promotion is a restore in place.
- [choosing-a-survivor](choosing-a-survivor.md): After the loss of a majority, the latest term wins over the longest log.

## Reads, writes and leases

- [choosing-a-parent](choosing-a-parent.md): Gateways spread over their parents, leave a slow one, and stay while all are slow.
- [gateway-tree](gateway-tree.md): Gateways subscribe to the committed log through parents, and add no work to the primary.
- [client-balance](client-balance.md): The idle voter wins elections, backups refer clients to each other, and a shed client stays in its zone.
- [client-shedding](client-shedding.md): A member that is much slower than the median asks a fraction of its clients to leave.
- [package-moves](package-moves.md): Applying the log no longer needs a Raft member, and each protocol has its own package.
- [commit-path](commit-path.md): The waits that were removed from a write.
- [gateway-only-conversion](gateway-only-conversion.md): Gateway-only learners become subscribers after the upgrade, and stay in the membership.
- [gateway-certificates](gateway-certificates.md): Gateways share a certificate that cannot vote or act as an operator.
- [gateway-results](gateway-results.md): A gateway takes a mutation's result from its own replica.
- [master-lease](master-lease.md): The master lease uses lockcell's own heartbeat. **Partly superseded** by [stopped-clocks](stopped-clocks.md).
- [stopped-clocks](stopped-clocks.md): By default reads rely on no clock, because a hypervisor can stop it.
- [read-confirmation](read-confirmation.md): A gateway confirms a read with the voters in parallel.
- [lease-clock](lease-clock.md): The lease clock is the sum of the advances in the log. **Partly superseded** by [lease-extension](lease-extension.md).
- [lease-extension](lease-extension.md): An outage extends the leases by its own duration.
- [session-secrets](session-secrets.md): Acting as a session needs its secret.
- [watch-delivery](watch-delivery.md): Watches and lock waits need no goroutine each.
- [oldest-revision](oldest-revision.md): A compacted watch names the oldest revision.
- [open-reads-under-lag](open-reads-under-lag.md): Watches and lock waits continue while every backup lags.

## The state machine and storage

- [state-layout](state-layout.md): The replicated state avoids pointers, and a restart loads no files.
- [apply-throughput](apply-throughput.md): Where the serial apply loop spends its time. **Partly superseded** by [file-store](file-store.md).
- [bounded-work](bounded-work.md): Large removals and grants run in bounded steps.
- [many-sessions](many-sessions.md): Restarts stay short with 400,000 sessions.
- [raft-log](raft-log.md): The Raft log uses segments instead of Pebble.
- [state-store-tuning](state-store-tuning.md): Pebble's settings for the state. **Superseded** by [file-store](file-store.md).
- [state-store-speed](state-store-speed.md): Less CPU time and fewer disk writes for the state. **Superseded** by [file-store](file-store.md).
- [state-cost](state-cost.md): A second reduction of the cost of applying and reading. **Partly superseded** by [file-store](file-store.md).
- [file-count](file-count.md): What grows with the number of files. **Partly superseded** by [file-store](file-store.md).
- [pebble-failures](pebble-failures.md): A failure of Pebble does not end the process. **Superseded** by [file-store](file-store.md).
- [full-disks](full-disks.md): A cell whose disks are full can recover.
- [state-scrub](state-scrub.md): A scrub finds damaged files before a read does. **Partly superseded** by [file-store](file-store.md).
- [record-digest](record-digest.md): A digest of all records finds and repairs damage.
- [confirmed-answers](confirmed-answers.md): A replica answers only from a state that another has confirmed.
- [state-upgrade](state-upgrade.md): An entry in the log upgrades the state to format 3. **Partly superseded** by [rolling-upgrade](rolling-upgrade.md).
- [supported-releases](supported-releases.md): Only the previous release runs beside this one, and the handshake refuses the others.
- [rolling-upgrade](rolling-upgrade.md): The upgrade to state format 4 is rolling. **Partly superseded** by [supported-releases](supported-releases.md).
- [file-store](file-store.md): A store of its own replaces Pebble for the state.
- [state-packages](state-packages.md): Each table of the state machine has a package.
- [one-log](one-log.md): One log is enough for 100,000 workers, and what made applying it cheaper.
- [history-interfaces](history-interfaces.md): One revert serves all interfaces, and two fixed revisions make it repeatable.
- [file-history](file-history.md): Replaced contents lie in segments of their directory, and the flush copies them there.
- [lock-history](lock-history.md): The lock history in hashed buckets, where an event costs no lookup.
- [log-cost](log-cost.md): What every member pays to apply and flush the log, and what each change gained.

## The request path

- [rounds](rounds.md): One node holds the whole protocol, and runs in rounds.
- [one-loop-one-timer](one-loop-one-timer.md): A request waits for one timer at most.
- [gateways-or-direct](gateways-or-direct.md): Five trade-offs, with both sides built and measured.
- [connections](connections.md): The first design of client and peer connections. **Partly superseded** by [socket-poller](socket-poller.md).
- [socket-poller](socket-poller.md): One goroutine serves many sockets.
- [peer-packet-loss](peer-packet-loss.md): Lost packets need no second connection, and a path that drops large packets gets small ones.
- [peer-connections](peer-connections.md): Each pair of replicas has one connection. **Partly superseded** by [socket-mechanisms](socket-mechanisms.md).
- [mechanism-ablation](mechanism-ablation.md): Which mechanisms of the request path are needed.
- [socket-mechanisms](socket-mechanisms.md): Which mechanisms of the sockets were removed.
- [names-and-socket-options](names-and-socket-options.md): Reconnecting needs no resolver, and what TCP's options really do.
- [gateway-only-members](gateway-only-members.md): Members without a vote hold more connections. **Partly superseded** by [gateway-only-conversion](gateway-only-conversion.md).
- [multiplexing-proxy](multiplexing-proxy.md): A proxy without state, compared with gateway-only members.

## Overload and flow control

- [overload](overload.md): The first defenses against overload and reconnect storms. **Partly superseded** by [gateway-credit](gateway-credit.md).
- [gateway-credit](gateway-credit.md): A deterministic gateway grants credit to each connection.
- [log-budget](log-budget.md): The primary admits writes to the log within one budget, which renewals and releases pass.
- [response-admission](response-admission.md): Large responses and health probes under overload. **Partly superseded** by [gateway-credit](gateway-credit.md).
- [client-pacing](client-pacing.md): Clients infer a congested link from latency. **Superseded** by [self-clocked-clients](self-clocked-clients.md).
- [pacing-bulk-transfers](pacing-bulk-transfers.md): What that pacing cost one bulk client. **Superseded** by [self-clocked-clients](self-clocked-clients.md).
- [self-clocked-clients](self-clocked-clients.md): Clients pace themselves under a bound from the gateway.
- [proportional-pacing](proportional-pacing.md): That bound grows with the overload, notifications share packets, and why a full link still costs a second. **Partly superseded** by [pacing-only-a-full-link](pacing-only-a-full-link.md).
- [pacing-only-a-full-link](pacing-only-a-full-link.md): Lossy clients and short stalls no longer pace everybody, and the controllers that failed.
- [large-write-window](large-write-window.md): Large writes get a window without a queue, which the slowest applier closes.
- [overload-curves](overload-curves.md): Throughput and p99 against the offered load for a limited CPU, link, packet rate and disk, beside `65b3af6`.
- [packet-counts](packet-counts.md): A serving voter's packets by kind, why a queue of 35 ms doubles them, and datagrams in the floor.
- [write-backlog](write-backlog.md): Clients send no second copy of a write that waits in a backlog, and where a limited CPU goes.
- [simulated-flow-control](simulated-flow-control.md): The production pool and gateway run on simulated links.
- [recovery-from-overload](recovery-from-overload.md): A cell with little spare CPU recovers its sessions.
- [bursts-after-a-failover](bursts-after-a-failover.md): The packets that follow a failover.
- [principal-shares](principal-shares.md): Under overload each principal gets a share.
- [scoped-quotas](scoped-quotas.md): Quotas for a subtree and for a principal.

## Clients and commands

- [client-pool](client-pool.md): The connection pool is a deterministic state machine.
- [dial-scheduler](dial-scheduler.md): One scheduler with three sockets, zones in the clients, and the limit of a voter.
- [discovery](discovery.md): Clients discover the members and choose one cell.
- [client-hedging](client-hedging.md): A client probes its gateway before it sends a second copy.
- [early-hedges](early-hedges.md): A call that takes twice the median gets a copy on the standby.
- [paced-flush](paced-flush.md): Neither a paced flush nor a priority for the applier lowered the p99.
- [client-reconnection](client-reconnection.md): When a client gives up a connection under overload. **Partly superseded** by [client-pool](client-pool.md).
- [close-and-running-work](close-and-running-work.md): Closing a client does not free locks under running work.
- [other-platforms](other-platforms.md): The clients compile for macOS and Windows.
- [lock-command-supervisor](lock-command-supervisor.md): A supervisor keeps a command inside its lock.
- [environment-variables](environment-variables.md): Only listed flags have a variable, and empty input is an error.
- [atomic-import](atomic-import.md): An import can be one transaction.
- [mirrors](mirrors.md): A mirror shows only whole revisions.
- [java-client](java-client.md): The Java client answers a delay with a health check.
- [python-asyncio](python-asyncio.md): Both Python APIs run the same coroutines.
- [python-speed](python-speed.md): Python threads are limited by the handover of the GIL.
- [mirror-directory](mirror-directory.md): A mirror verifies and repairs its directory.

## HTTP

- [http-adapter](http-adapter.md): The HTTP adapter parses strictly.
- [http-lock-wait](http-lock-wait.md): A waiting acquire is one HTTP request. **Partly superseded** by the next entry.
- [lock-wait-in-the-state-machine](lock-wait-in-the-state-machine.md): The state stores the deadline and the result of a waiting acquire.
- [http-client-protocol](http-client-protocol.md): HTTP is a full client protocol. **Partly superseded** by [http-version-and-planned-stops](http-version-and-planned-stops.md).
- [http-overload](http-overload.md): An HTTP fleet that overloads the cell. **Partly superseded** by [socket-mechanisms](socket-mechanisms.md).
- [http-on-socket-loops](http-on-socket-loops.md): HTTP/2 runs on the socket loops.
- [http-version-and-planned-stops](http-version-and-planned-stops.md): HTTP/2 is preferred, and a planned stop finishes HTTP requests.

## Shard groups

- [client-shards](client-shards.md): An elected worker assigns the shards. **Superseded** by [shard-groups](shard-groups.md).
- [shard-groups](shard-groups.md): The cell assigns the shards.
- [served-shards](served-shards.md): Workers prepare for shards, and failures are blamed on a worker or a shard.
- [shard-handover](shard-handover.md): Why planned moves left shards unowned.
- [planner-rounds](planner-rounds.md): One round of the planner makes many commands. **Partly superseded** by [million-shards](million-shards.md).
- [million-shards](million-shards.md): Where the time of a group of a million shards goes on a real cell.
- [mass-expiry](mass-expiry.md): The primary sizes the slices of a backlog of expiries, and awaited locks go first.
- [mass-takeover](mass-takeover.md): What a moved shard costs a gateway, and why bulk work pauses for the lag of the appliers.
- [failure-schedules](failure-schedules.md): Random schedules of faults compare failure policies.
- [fleet-replacement](fleet-replacement.md): The revocations of a round grow with its cost, so a backlog cannot increase itself.
- [failure-backoff](failure-backoff.md): Backoffs replace the rules that blamed a worker or a shard.
- [large-group-reads](large-group-reads.md): A group of a million shards stalls neither the applying of entries nor consensus.
- [shard-workers-in-other-languages](shard-workers-in-other-languages.md): A worker in any language needs a session, a watch and releases.

## Security and operations

- [tls](tls.md): Key exchange, identity, reloading and the admission of handshakes.
- [workload-identities](workload-identities.md): A URI name can be a principal, and a client CA vouches for no role.
- [local-users](local-users.md): A cell without TLS serves only its own user.
- [audit-log](audit-log.md): Where changes and denials are recorded.
- [health-conditions](health-conditions.md): Each state that refuses requests has a named condition.
- [status-next-step](status-next-step.md): The status begins with the operator's next step.
- [latency-diagnosis](latency-diagnosis.md): The status names a slow disk, link or replica.
- [traffic-sampling](traffic-sampling.md): Finding the busiest clients and paths.
- [helm-chart](helm-chart.md): A StatefulSet for each voter, and a rollout by eviction.
- [deployment-checks](deployment-checks.md): Which parts of the deployment files were run.

## The drill

- [load-generator](load-generator.md): An open-loop load from thousands of independent clients.
- [large-fleet-generator](large-fleet-generator.md): A load generator for 100,000 workers.
- [checker](checker.md): How histories of millions of operations are checked.
- [drill-scripts](drill-scripts.md): Scripts are validated before they run.
- [drill-agents](drill-agents.md): One runner serves one machine and many.
- [drill-network-faults](drill-network-faults.md): Network faults reach the replicas as silence.
- [drill-conditions](drill-conditions.md): Links, disks and members are slowed down without state that outlives the drill.
- [drill-collapses](drill-collapses.md): The collapses of `65b3af6` on one machine.
- [drill-commands](drill-commands.md): A drill can run a team's own worker.
- [drill-evidence](drill-evidence.md): A drill does not pass without evidence.
- [drill-gateways](drill-gateways.md): Drills start gateways and count packets.
- [drill-report-attribution](drill-report-attribution.md): The report attributes elections and lost writes.
- [time-analysis](time-analysis.md): The report names the first saturated resource, and splits the latency of a sample of the requests.

## Measurements

- [four-and-ten-times-the-rates](four-and-ten-times-the-rates.md): Why both loads miss their targets, and a power loss of the file store.
- [baseline](baseline.md): The first version that passed the full-size drill.
- [peer-comparison](peer-comparison.md): The method of the comparison with etcd and ZooKeeper.
- [benchmark-series](benchmark-series.md): Two series of that comparison, and which one the manual shows.
- [real-machines](real-machines.md): Power loss, slow disks and clock steps on five machines.
- [baseline-at-scale](baseline-at-scale.md): Where the time goes in `65b3af6` on many machines.
- [tree-at-scale](tree-at-scale.md): Where the time goes with the tree, shedding and the dial scheduler, on separate machines.
- [thousand-machines](thousand-machines.md): The drill on 1,000 machines.
- [hundred-thousand-connections](hundred-thousand-connections.md): A cell with 100,000 connections.
- [bursts](bursts.md): A whole fleet acts at once.
- [soak-heap-growth](soak-heap-growth.md): The likely cause of heap growth in one soak drill.

## Tests

- [simulation](simulation.md): A seeded simulation runs the production code.
- [conformance-suite](conformance-suite.md): All client libraries run the same scenarios.
- [model-checking](model-checking.md): Spin checks the additions to Raft.
- [failure-tests](failure-tests.md): Failure tests use real processes and disks.
- [promise-check](promise-check.md): A second checker of the promises shares no code with the drill.
- [promise-check-file-store](promise-check-file-store.md): The promises were checked again after the file store.
- [test-corrections](test-corrections.md): Fault tests that were wrong, and their replacements.
- [test-review](test-review.md): Reviews of changed tests.
- [failure-tests-under-stalls](failure-tests-under-stalls.md): Failure tests tolerate elections that no fault causes. **Partly superseded** by [restored-tests](restored-tests.md).
- [unstable-package-tests](unstable-package-tests.md): Rare failures in the tests of the client, server, network and storage.
- [drill-and-cli-test-races](drill-and-cli-test-races.md): Races in the tests of the example, the drill and the CLI.
- [restored-tests](restored-tests.md): Weakened tests are restored, and real processes run without competing load.
- [ci-duration](ci-duration.md): The checks run in three stages, and tests without faults have a long silence timeout.

## Reviews

- [design-review](design-review.md): Duplicate logic, dead code and the size of the request path.
- [request-path-review](request-path-review.md): Faults in the rewritten request path.
- [assumption-review](assumption-review.md): What packages assume about each other and about libraries.
- [defaults-review](defaults-review.md): Whether any default can give a wrong answer.
- [remaining-limits](remaining-limits.md): Why each limit of the guarantees remains.

## Bugs

One entry for each bug that was found in `3a6293b` or in its fixes. An ID begins with the name of the tester, a model, that found it.
[cost-of-the-fixes](cost-of-the-fixes.md) has their effect on speed, and [failures-seen-once](failures-seen-once.md) the test failures without a known cause.
[outcomes](outcomes.md) has the result for each listed limit, eased test and lead of `3a6293b`, and [leads-elections-and-counters](leads-elections-and-counters.md) that of later leads.

- [Under TLS, a member advertised an address that its certificate lacked](bug-advertised-host-under-tls.md)
- [removed-members: a new client closed its only serving connections](bug-removed-members.md)
- [damaged-primary: a damaged and a diverged voter pass the role between them](bug-damaged-primary.md)
- [auditor-1: `lockcell rm` was refused on exhausted disks because of its own key](bug-auditor-1-rm-refused-on-exhausted-disks.md)
- [auditor-8: full disks refused cordons, pins, costs and disabling](bug-auditor-8-full-disks-refuse-administration.md)
- [balancers-1: clients left a healthy cell for an unrelated one behind their load balancer](bug-balancers-1-unrelated-cell-with-the-same-addresses.md)
- [balancers-2: a new connection during a certificate renewal ended Python calls](bug-balancers-2-python-dial-during-a-certificate-renewal.md)
- [ballots-1: a fence stopped a connected, verified majority](bug-ballots-1-fence-stops-a-verified-majority.md)
- [ballots-2: a reboot erased a fence, and a truthful confirmation lost a write](bug-ballots-2-reboot-erases-fences.md)
- [chronicles-1: a short restart of a majority extends every session by a full lease (open)](bug-chronicles-1-majority-restart-extends-leases.md)
- [chronicles-2: `status` does not say why a member of an earlier release stays a learner (open)](bug-chronicles-2-earlier-release-waits-silently.md)
- [A crashing COMMAND of `shards run` got its share after every restart](bug-cli-1-crashing-command-is-no-crash.md)
- [cli-2: a request ID could not be repeated under `lock`](bug-cli-2-repeat-under-a-new-grant.md)
- [cli-3: `import` replaced a live ephemeral file](bug-cli-3-import-replaces-ephemeral.md)
- [cli-4: an empty `/dev/stdin` erased a file](bug-cli-4-empty-stream-erases.md)
- [cli-5: an unremovable version stopped `mirror` for good](bug-cli-5-unremovable-version.md)
- [cli-6: a directory in place of a link stopped `mirror` for good](bug-cli-6-directory-in-place-of-link.md)
- [cli-7: no repair while a state was skipped](bug-cli-7-no-repair-while-skipping.md)
- [cli-8: a COMMAND with thousands of threads outlived its shards](bug-cli-8-supervisor-backlog.md)
- [cli-9: `lock` ended a healthy COMMAND with thousands of threads](bug-cli-9-healthy-job-killed.md)
- [A partition that named the majority excused P6 violations](bug-cli-10-partition-names-majority.md)
- [A loss of the majority inside a partition was not checked](bug-cli-11-majority-loss-not-checked.md)
- [Workers that a replica fault cut off counted as healthy](bug-cli-12-pinned-worker-false-violation.md)
- [cli-13: a second drill deleted files that resembled results](bug-cli-13-drill-deletes-similar-names.md)
- [A drill passed without injecting its fault](bug-cli-14-fault-not-injected.md)
- [cli-15: a drill deleted files of the user's command](bug-cli-15-drill-deletes-command-data.md)
- [cli-16: `mirror --once` ignored `--timeout`](bug-cli-16-mirror-once-timeout.md)
- [cli-17: nested `lock` commands delivered one signal twice](bug-cli-17-nested-lock-signal.md)
- [cli-18: invalid `import` input exited with code 1](bug-cli-18-import-exit-code.md)
- [The checker counted an added member as a voter before its promotion](bug-cli-19-learner-counted-as-voter.md)
- [A restart that never became ready counted as a running replica](bug-cli-20-unfinished-restart.md)
- [A wrapper script hid the failure of its worker](bug-cli-21-wrapper-hides-failure.md)
- [`unlimitcpu` kept the limit of a stopped replica](bug-cli-22-unlimitcpu-keeps-limit.md)
- [cli-23: two paths with unpaired surrogates became one](bug-cli-23-unpaired-surrogates.md)
- [cli-24: `watch --count` stopped within a revision](bug-cli-24-watch-count-splits-revision.md)
- [`confirm-disks` just after a start waited for its whole timeout](bug-cli-lead-confirm-disks-during-start.md)
- [A mirror's COMMAND survived SIGKILL of the mirror](bug-cli-lead-mirror-command-survives.md)
- [clients-1: behind a load balancer, Go clients left healthy replicas for a paused one](bug-clients-1-redial-reaches-a-paused-replica.md)
- [clients-2: a delayed acquire ended its own repeat with `cancelled`](bug-clients-2-delayed-acquire-cancels-its-repeat.md)
- [clients-3: a removed voter that still ran kept Python clients from a restored cell](bug-clients-3-removed-voter-blocks-a-restore.md)
- [clients-4: new clients do not follow the restore of a cell of 3a6293b (open)](bug-clients-4-restore-of-an-earlier-release.md)
- [clients-5: a repeat with `wait_ms: 0` returned `lock_held`, and the session got the lock later](bug-clients-5-repeat-without-wait-hides-its-waiter.md)
- [commands-1: with thousands of processes, a descendant outlived the lock](bug-commands-1-many-processes-outlive-lock.md)
- [commands-2: above the storage quota, a guarded import could not shrink a file](bug-commands-2-guarded-import-above-quota.md)
- [commands-3: 48 concurrent uploads of one host were refused](bug-commands-3-concurrent-uploads-are-refused.md)
- [commands-4: `import --atomic --prune` failed beside ephemeral heartbeats](bug-commands-4-prune-beside-ephemeral-writes.md)
- [commands-5: a changed `configmap/..data` stopped `mirror` at every start](bug-commands-5-changed-data-link.md)
- [commands-6: the repeat of an empty `put --request-id` denied its effect](bug-commands-6-repeated-empty-put.md)
- [comparer-1: keyed rejections beyond a user's bound are not final (open)](bug-comparer-1-excess-rejections-are-not-final.md)
- [`election.Run` stopped after an expiry](bug-connectors-1-election-stops.md)
- [connectors-2: a power loss removed the mirror's link](bug-connectors-2-mirror-link-after-power-loss.md)
- [connectors-3: a closed standard error killed `lock`](bug-connectors-3-lock-broken-pipe.md)
- [A descriptor shortage skipped the Go client's user check](bug-connectors-4-go-user-check.md)
- [connectors-4: a descriptor shortage skipped the Python client's user check](bug-connectors-4-python-user-check.md)
- [connectors-5: `shards run` dropped the second signal](bug-connectors-5-second-signal-dropped.md)
- [connectors-6: a survived deadline failed a later handover](bug-connectors-6-survived-deadline.md)
- [connectors-7: a partial `rm -r` claimed to have had no effect](bug-connectors-7-partial-tree-exit-code.md)
- [connectors-8: `export` left wrong content behind a symbolic link](bug-connectors-8-export-follows-links.md)
- [Ctrl-C on a pipeline stored its truncated input](bug-connectors-lead-interrupted-pipeline.md)
- [consensus-1: a voter never learned the addresses that changed in its absence](bug-consensus-1-absent-voter-misses-new-addresses.md)
- [consensus-2: a distant replica never voted again after a disk replacement](bug-consensus-2-distant-learner-is-never-promoted.md)
- [consensus-3: two cold starts used the same terms](bug-consensus-3-cold-starts-share-a-term.md)
- [consensus-4: a partly connected voter blocked the cold start of four others](bug-consensus-4-partly-connected-voter-blocks-cold-start.md)
- [consensus-5: `check-stop` and `member remove` counted a voter that was far behind](bug-consensus-5-lagging-voter-counts-as-healthy.md)
- [consensus-6: a second cold start repeated a sequencer](bug-consensus-6-cold-start-repeats-sequencers.md)
- [consensus-7: an earlier continuity record verified a reverted disk](bug-consensus-7-earlier-record-verifies-reverted-disk.md)
- [consensus-8: `init` after a wipe granted a lock that was still held](bug-consensus-8-init-after-wipe-grants-held-lock.md)
- [consensus-9: a rejected keyed write executed 10 minutes later](bug-consensus-9-keyed-rejection-executes-later.md)
- [A drain gave shards to the dead sessions of a crash loop](bug-core-1-drain-to-dead-sessions.md)
- [A bad worker that restarted got a good shard blamed](bug-core-2-restarted-worker-counts-as-several.md)
- [One unloadable shard kept all others from a new worker](bug-core-3-unloadable-shard-starves-new-worker.md)
- [Expired reports of failures revoked healthy shards](bug-core-4-expired-reports-revoke-healthy-shards.md)
- [A starting group ignored a new start delay](bug-core-5-lowered-start-delay-is-ignored.md)
- [A full cell refused `cordon` and `disable`](bug-core-6-full-cell-refuses-cordons.md)
- [A group's page exceeded the frame](bug-core-7-group-page-exceeds-frame.md)
- [The outage of a shared database left all shards unowned](bug-core-8-dependency-outage-revokes-all-shards.md)
- [A pin moved a shard whose preparation had failed](bug-core-9-pin-ignores-failed-preparation.md)
- [One principal's empty groups blocked all others](bug-core-10-empty-groups-use-up-the-shard-limit.md)
- [damage-1: a listing of damaged content stopped a sole voter](bug-damage-1-listing-stops-sole-voter.md)
- [damage-2 and damage-3: a sole voter served despite known damage](bug-damage-2-restart-forgets-damage.md)
- [damage-4: bad sectors made a majority set its data aside](bug-damage-4-bad-sectors-on-a-majority.md)
- [disks-1: an acquire with `wait_ms` on a replica with a full disk hid its grant](bug-disks-1-wait-on-a-full-replica-hides-its-grant.md)
- [disks-2: a replica panicked when its storage failed under load](bug-disks-2-panic-without-storage.md)
- [disks-4: on full disks, a granted keyed wait never returned its sequencer](bug-disks-4-full-cell-refuses-a-withdrawal.md)
- [disks-5: keyed deletes escaped the share of results](bug-disks-5-keyed-deletes-escape-the-share.md)
- [An aborted drill reported its shards as never served](bug-drill-aborted-group.md)
- [The checker allowed a whole extra lease after any stall](bug-drill-takeover-bound.md)
- [A misdirected write made a replica serve replaced content](bug-durability-1-misdirected-write-serves-stale-files.md)
- [A snapshot copied a damaged hash index](bug-durability-2-snapshot-copies-damaged-index.md)
- [One changed bit in a key gave stale reads](bug-durability-3-changed-key-serves-stale-file.md)
- [durability-4: an unreadable sector was never repaired](bug-durability-4-bad-sector-is-never-repaired.md)
- [durability-5: `backup extract` wrote to the survivor's directory](bug-durability-5-extract-writes-to-its-source.md)
- [durability-6: `extract` and `restore` decided a dispute by chance](bug-durability-6-restore-decides-a-dispute.md)
- [elections-1: a removed voter reported a clone](bug-elections-1-removed-voter-reports-a-clone.md)
- [elections-2: a crash loop of the voter with the longest log blocks a cold start (open)](bug-elections-2-crash-loop-blocks-cold-start.md)
- [examiner-1: `member transfer-primary NAME` to a damaged voter caused a storm of elections](bug-examiner-1-named-transfer-to-a-damaged-voter.md)
- [exhaustion-1: an overwrite did not end damage on the disk](bug-exhaustion-1-overwrite-does-not-end-damage.md)
- [exhaustion-2: a cell that reached state format 5 on exhausted disks admitted no session](bug-exhaustion-2-upgrade-refuses-all-sessions.md)
- [exhaustion-3: a damaged partition grew until every voter set its data aside](bug-exhaustion-3-damaged-partition-grows.md)
- [extensions-1: an admission that waited in a socket hid an outage](bug-extensions-1-delayed-admission-hides-an-outage.md)
- [extensions-2: an acknowledgement that waited in a socket hid an outage](bug-extensions-2-delayed-acknowledgement-hides-an-outage.md)
- [extensions-3: an extension that never committed hid an outage](bug-extensions-3-replaced-extension-hides-an-outage.md)
- [fences-1: a late vote split the first commit, and removed a fence early](bug-fences-1-late-vote-splits-the-first-commit.md)
- [fences-2 and fences-3: a fence excluded a healthy voter without any clone](bug-fences-2-fence-excludes-a-later-start.md)
- [fences-4: the voter of a forgotten cold start counted in one with the same term](bug-fences-4-cold-start-reuses-a-term.md)
- [fences-5: a damaged result made a sole voter set its data aside](bug-fences-5-damaged-result-sets-data-aside.md)
- [fleets-1: a good shard moved to a bad worker and stayed there](bug-fleets-1-good-shard-moves-to-a-bad-worker.md)
- [fleets-2: a Python worker never started a shard that it got at its thread limit](bug-fleets-2-shard-granted-at-the-thread-limit.md)
- [fleets-3: every retry of a blamed shard went to one bad worker](bug-fleets-3-retries-stay-on-a-bad-worker.md)
- [fleets-4: a wrapper with an EXIT trap hides the failure of its worker (open)](bug-fleets-4-wrapper-with-an-exit-trap.md)
- [fleets-5: one bad shard let a crash loop keep good shards](bug-fleets-5-crash-loop-beside-a-bad-shard.md)
- [Open writes were executed on a restored cell](bug-goclient-1-open-writes-cross-a-restore.md)
- [A release timeout stopped a shard worker permanently](bug-goclient-2-release-timeout-stops-worker.md)
- [The release timeout ignored jeopardy](bug-goclient-3-release-timeout-after-jeopardy.md)
- [Clients did not return to a gateway-only member](bug-goclient-4-clients-do-not-return.md)
- [The dial budget cost healthy clients their sessions](bug-goclient-5-dial-budget-loses-sessions.md)
- [Old handshake rejections failed calls](bug-goclient-6-stale-rejections.md)
- [A running client moved to an unrelated cell](bug-goclient-7-client-adopts-another-cell.md)
- [`Close` did not wait for the work of an expired session](bug-goclient-8-close-skips-work.md)
- [Some errors matched no class](bug-goclient-9-errors-without-class.md)
- [grants-1: shards were revoked for a grant that was then deferred](bug-grants-1-revocation-for-a-deferred-grant.md)
- [grants-2: the repeat of a wait was refused on full disks, and its waiter stayed](bug-grants-2-repeated-wait-refused-on-full-disks.md)
- [grants-3: the first member of a grown cell started without `clientAuth`](bug-grants-3-first-member-without-client-usage.md)
- [grants-4: deferred grants overran the disks when the refusals ended](bug-grants-4-deferred-grants-overrun-the-disks.md)
- [Bad shards at a stride counted as an outage of all shards](bug-groups-1-strided-bad-shards.md)
- [After a fleet's crash, one worker with a new name got every shard](bug-groups-2-new-worker-gets-every-shard.md)
- [A raised start delay put a granted group back into its start](bug-groups-3-raised-start-delay.md)
- [groups-4: after one bad worker, one bad shard made all workers failing](bug-groups-4-bad-worker-hides-bad-shard.md)
- [groups-5: before format 5, crashes of COMMAND got a healthy shard blamed](bug-groups-5-command-crash-blames-shard.md)
- [A crashed worker's shard skipped idle standby workers](bug-groups-6-crash-skips-standby-workers.md)
- [guards-1: a burst of status requests stalled consensus](bug-guards-1-status-flood.md)
- [guards-2: HTTP/2 streams exhausted the memory](bug-guards-2-http2-stream-memory.md)
- [guards-3: one client took the whole budget of request bodies](bug-guards-3-http-body-budget.md)
- [guards-4: one principal blocked the HTTP/1.1 queue](bug-guards-4-http1-shared-queue.md)
- [Shard groups escaped the quotas of teams](bug-guards-5-groups-escape-scoped-quotas.md)
- [guards-6: an unusable certificate was reloaded](bug-guards-6-invalid-certificate-is-reloaded.md)
- [guards-7: connections without a certificate kept their slots](bug-guards-7-unauthenticated-connections.md)
- [A group that had shrunk kept the memory of its largest size](bug-guards-8-shrunk-group-keeps-its-memory.md)
- [guards-9: an intermediate CA expired without a warning](bug-guards-9-intermediate-expires-unreported.md)
- [guards-10: a waiter was granted a lock after its rule was removed](bug-guards-10-grant-after-rule-removal.md)
- [guards-11: audit records omitted what was changed](bug-guards-11-audit-omits-target.md)
- [guards-12: four unread scrapes blocked all others](bug-guards-12-metrics-slots.md)
- [`shards show` never succeeded for a large group](bug-guards-13-group-page-exceeds-frame.md)
- [handlers-1: after a drain in jeopardy, one slow Python handler kept all shards of its worker](bug-handlers-1-slow-handler-keeps-all-shards.md)
- [handlers-2: a Python worker that joined again at its thread limit stopped permanently](bug-handlers-2-rejoin-at-the-thread-limit.md)
- [handlers-3: a drain shortly after a shared outage moved nearly every shard](bug-handlers-3-drain-after-an-outage-moves-every-shard.md)
- [handlers-4: retries of a shard that fails slowly move healthy shards](bug-handlers-4-slow-retries-move-healthy-shards.md)
- [handlers-6: during a shared outage, a bad worker got all shards when its backoff ended](bug-handlers-6-bad-worker-gets-all-shards-in-an-outage.md)
- [handovers-1: the start of a shared outage clears a bad worker](bug-handovers-1-outage-clears-a-bad-worker.md)
- [handovers-2: a resize or a new worker just after a shared outage moves most shards](bug-handovers-2-resize-after-an-outage.md)
- [handovers-3: a shard is granted to a successor whose access rule was just removed](bug-handovers-3-successor-outlives-its-rule.md)
- [histories-1: a first heartbeat that waited in a socket hid an outage](bug-histories-1-delayed-first-heartbeat-hides-an-outage.md)
- [histories-2: the first commit of a cold start hid the outage](bug-histories-2-first-commit-of-a-cold-start-hides-an-outage.md)
- [history-1: a late withdrawal removed the waiter of a later acquire](bug-history-1-late-withdrawal.md)
- [Dials of dead machines used up short leases](bug-history-2-dead-machines-block-dials.md)
- [history-3: an outage extended no session](bug-history-3-outage-extends-no-session.md)
- [A dormant connection hid the restart of its replica](bug-history-4-dormant-connection.md)
- [history-5: a backup that reached only the primary served no read](bug-history-5-backup-serves-no-read.md)
- [incarnations-1: relayed membership changes let two of five voters elect a primary](bug-incarnations-1-relayed-membership-changes.md)
- [incarnations-2: the holder of the longest log sent no suffix to a verified neighbor](bug-incarnations-2-verified-neighbor-gets-no-suffix.md)
- [incarnations-3: a surviving gateway-only member gave the destroyed cell to an emptied voter](bug-incarnations-3-survivor-captures-emptied-voter.md)
- [A takeover behind a packet limit took over 14 s](bug-known-1-takeover-behind-a-packet-limit.md)
- [The handshake timeout had no test](bug-known-2-untested-handshake-timeout.md)
- [Failovers with a backlog of connections delay a takeover (open)](bug-known-3-slow-lease-clock-during-failovers.md)
- [known-4: full links put healthy sessions in jeopardy (open)](bug-known-4-jeopardy-on-full-links.md)
- [known-5: two seeds ended in a dispute that had no cause any more](bug-known-5-dispute-outlasts-its-cause.md)
- [known-6: the results of keyed requests escaped scoped quotas](bug-known-6-keyed-results-escape-quotas.md)
- [known-7: operations did not finish under overload through gateways (not reproduced as a hang)](bug-known-7-overload-through-gateways.md)
- [known-8: a hanging worker inherited a crashed worker's shards](bug-known-8-hanging-successor-and-crashing-shard.md)
- [known-9: SIGTERM raced with a routine timeout](bug-known-9-signal-races-timeout.md)
- [known-10: variables removed a fence or kept an override on](bug-known-10-unsafe-variables.md)
- [The report hid an outage, and the group page hid workers and a reason](bug-known-11-report-and-group-page.md)
- [drill.md stated a latency that no recorded run met](bug-known-12-bursts-latency.md)
- [known-12: documents contradicted each other](bug-known-12-contradicting-documents.md)
- [The only running copy spreads its divergence](bug-known-13-only-copy-spreads-divergence.md)
- [A sole voter decided mutations from a record that it knew to be damaged](bug-known-14-sole-voter-decides-on-known-damage.md)
- [Reads showed damaged records until the next scrub](bug-known-15-reads-of-unverified-records.md)
- [known-16: the checks of `import --atomic` and of an empty `put` were not atomic](bug-known-16-guards-were-not-atomic.md)
- [known-17: two old disks lose a write, and its last holder did not report that](bug-known-17-lost-write-is-not-reported.md)
- [known-18: descendants outlived `lock` if it and its supervisor were both killed](bug-known-18-both-processes-killed.md)
- [known-19: a guest that is paused with its clock trusts an ended lease](bug-known-19-stopped-clock.md)
- [known-20: a replica whose disk is full stayed down and did not relay](bug-known-20-full-replica-does-not-relay.md)
- [known-20: a majority waits for an operator after a reboot or a dispute](bug-known-20-majority-waits-for-an-operator.md)
- [known-21: `dev` served every local user, pods share their keys, and a crash loses audit records](bug-known-21-keys-insecure-and-audit.md)
- [A backup file was still sent after its access rule was removed](bug-lead-backup-outlives-its-rule.md)
- [The Go client stayed on a gateway that could not serve it](bug-lead-client-stays-on-one-gateway.md)
- [HTTP/2 sent a renewal's body last, and late trailers ended the connection](bug-lead-http2-small-bodies-and-trailers.md)
- [An overloaded `wait_ms` acquire removed an earlier queue position](bug-lead-overloaded-wait-removes-position.md)
- [Refused handshakes bypassed the dial budget](bug-lead-refused-handshakes-bypass-the-dial-budget.md)
- [ledger-1: Python clients with TLS and little CPU lose sessions after an outage](bug-ledger-1-python-dials-with-little-cpu.md)
- [libraries-1, libraries-3: a refused report blocked a worker's retries, releases and drain](bug-libraries-1-refused-reports-block-workers.md)
- [libraries-2: after COMMAND has survived the lease's SIGTERM, `shards run` replaced its exit code](bug-libraries-2-stale-missed-deadline.md)
- [libraries-4: a write lost its guard when the client replaced its internal session](bug-libraries-4-retry-drops-the-file-guard.md)
- [A load balancer that selected a paused replica blocked the Go client for 15 s](bug-load-balancer-selects-paused-replica.md)
- [`backup extract` refused the only copy of lost writes](bug-lost-history-stores-dispute.md)
- [Clients of a surviving minority dialed the dead majority twice a second](bug-majority-loss-dial-rate.md)
- [migrations-1: one failed read during a range deletion set intact data aside](bug-migrations-1-failed-read-looks-like-damage.md)
- [migrations-2, overlaps-1, overlaps-2: `member remove` of the only intact voter caused a storm of elections](bug-migrations-2-removal-of-the-only-intact-voter.md)
- [A new primary published a member directory without the other members' addresses](bug-new-primary-drops-addresses.md)
- [`"conditions": null` made a transaction unconditional](bug-null-conditions.md)
- [operator-1: a second restore lowered or repeated sequencers](bug-operator-1-restore-lowers-sequencers.md)
- [operator-2: `filter=unserved` returned the served shards](bug-operator-2-relayed-shard-filter.md)
- [operator-3: a quota read looped in an old primary](bug-operator-3-relayed-quota-read.md)
- [operator-4: of two overlapping saves, the older replaced the newer](bug-operator-4-older-backup-replaces-newer.md)
- [operator-5: a voter that was added again hid the lost writes](bug-operator-5-readded-voter-hides-lost-writes.md)
- [operator-6: a replaced machine that booted again kept its replacement from joining](bug-operator-6-replaced-machine-blocks-replacement.md)
- [operator-7: after a conversion failed on a full disk, 6bbbd85 set the data aside](bug-operator-7-failed-conversion-blocks-downgrade.md)
- [operator-8: `status` was healthy with two voters stopped](bug-operator-8-status-unchecked-members.md)
- [operator-9: an unfinished upgrade had no condition](bug-operator-9-pending-upgrade-has-no-condition.md)
- [operator-10: two concurrent membership commands passed the majority check](bug-operator-10-concurrent-membership-changes.md)
- [operator-11: a returning voter spread a membership that the cell had lost](bug-operator-11-lost-membership-returns.md)
- [operator-12: a removed member made restored replicas join the destroyed cell](bug-operator-12-removed-member-captures-restored-cell.md)
- [operator-12: any surviving member made restored replicas join the destroyed cell](bug-operator-12-survivor-captures-restored-cell.md)
- [placement-1: the planner repeated a refused command without end](bug-placement-1-repeated-forget-failures.md)
- [placement-2: failures on workers that had left kept all shards from a new one](bug-placement-2-departed-suspects.md)
- [placement-3: a Go worker joined again during `Client.Close`](bug-placement-3-join-during-close.md)
- [placement-4: after each backoff, a bad worker interrupted its whole share](bug-placement-4-failing-worker-gets-its-whole-share.md)
- [placement-5: `--insecure` did not reach the commands inside `lock`](bug-placement-5-insecure-is-not-inherited.md)
- [principal-limits: one principal could take all watches, backups or access rules](bug-principal-limits-one-principal-takes-all-watches.md)
- [python-1: acknowledged writes went to another cell](bug-python-1-uninitialized-replica-captures-client.md)
- [python-1b: a pause of its cell moved a client to another cell](bug-python-1b-paused-cell-loses-clients.md)
- [python-2: a shard stayed active after it had moved](bug-python-2-stale-shard-stays-active.md)
- [python-3: a refused release left a lock held](bug-python-3-refused-release-leaks-lock.md)
- [python-4: behind nginx, a paused minority cost sessions their locks](bug-python-4-nginx-uses-silent-replicas.md)
- [python-5: workers stopped for good after a restore](bug-python-5-restore-stops-workers.md)
- [python-6: `close()` in a signal handler blocked for 30 s](bug-python-6-close-in-signal-handler-blocks.md)
- [python-7: a handler that raised `asyncio.CancelledError` was not reported](bug-python-7-cancelled-handler-is-not-reported.md)
- [python-8: a paused replica removed a later queue position](bug-python-8-late-withdrawal-after-a-pause.md)
- [python-9: a keyed repeat reported no effect for a write that took effect](bug-python-9-keyed-repeat-reports-no-effect.md)
- [python-10: at the thread limit, a failed release was never repeated](bug-python-10-thread-limit-leaks-lock.md)
- [python-11: `KeyboardInterrupt` in `acquire` reserved the path for good](bug-python-11-interrupt-leaks-claim.md)
- [python-12: a keyed copy with `wait_ms: 0` was rejected](bug-python-12-keyed-copy-without-wait.md)
- [python-13: a client that only held a session stayed on the voters](bug-python-13-discovery-waits-for-a-request.md)
- [quorum-1: a cold start waited for a whole catch-up](bug-quorum-1-cold-start-waits-for-catch-up.md)
- [quorum-2: a replica took its own admission for that of a clone](bug-quorum-2-own-admission-outdates-disk.md)
- [quorum-3: the upgrade and a restore derived different offsets](bug-quorum-3-two-offsets-for-one-floor.md)
- [rebalancing-1: a repaired shard stays unserved for minutes beside idle bad workers](bug-rebalancing-1-retries-go-to-idle-bad-workers.md)
- [rebalancing-2: an old failure keeps a good shard on a bad worker](bug-rebalancing-2-old-failure-keeps-a-shard-on-a-bad-worker.md)
- [reboots-1 and reboots-2: the offset depended on the state that gave it](bug-reboots-1-offset-depends-on-the-state.md)
- [reboots-3, -4 and -5: a paused backup behind a load balancer expires sessions](bug-reboots-3-paused-backup-behind-a-load-balancer.md)
- [record-1: one acquire with `wait_ms` was granted twice](bug-record-1-wait-granted-twice.md)
- [record-2: an open `wait_ms` acquire undid an acknowledged cancellation](bug-record-2-cancelled-wait-rejoins-queue.md)
- [record-3: after 64 disconnects, a keyed wait got `lock_held` for a free lock](bug-record-3-keyed-wait-attempt-limit.md)
- [record-4: above the storage quota, `lockcell put` could not shrink a file](bug-record-4-full-quota-refuses-shrinking-put.md)
- [reports-1: a clone that voted beside a lagging voter gave two primaries](bug-reports-1-clone-beside-a-lagging-voter.md)
- [reports-1: a cloned member gave the cell two primaries](bug-reports-1-cloned-member-splits-cell.md)
- [reports-2: running replicas overwrote their repaired volumes](bug-reports-2-remounted-volume-is-overwritten.md)
- [reports-3: a descriptor shortage at a start left a stale continuity record](bug-reports-3-stale-continuity-record.md)
- [reports-4: an empty process with a member's name took its links](bug-reports-4-duplicate-takes-links.md)
- [reports-5: an empty replica refused requests of format 4](bug-reports-5-empty-replica-refuses-requests.md)
- [A disabled shard was granted](bug-reports-6-disabled-shard-is-granted.md)
- [A second join without `Prepare` made the Go client panic](bug-reports-7-go-client-panic.md)
- [A repeated join ignored `prepares`](bug-reports-7-repeated-join-ignores-prepares.md)
- [reports-8: the format upgrade trusted an old report](bug-reports-8-upgrade-trusts-old-report.md)
- [reports-9: after an outage, the crash backoff applied to the wrong workers](bug-reports-9-outage-hides-a-restart.md)
- [reserve-1: requests within the allowances stopped a cell with small disks](bug-reserve-1-allowances-stop-a-small-cell.md)
- [reviewer-1: `rm -r` stops a cell whose space for deletions another program has taken (narrowed, open)](bug-reviewer-1-deletions-fill-the-disks.md)
- [runbooks-1: grants to queued waiters stopped a full cell for good](bug-runbooks-1-grants-to-waiters-fill-the-disks.md)
- [runbooks-2: one worker's join and close stopped a full cell for good](bug-runbooks-2-shard-grants-fill-the-disks.md)
- [runbooks-3: `backup save` reported a full local disk as an unavailable cell](bug-runbooks-3-backup-save-blames-the-cell.md)
- [runbooks-4: requests within the allowances still stopped a cell with exhausted disks](bug-runbooks-4-small-exhausted-disks-still-fail.md)
- [seed-727: two quick failovers extended the session leases](bug-seed-727-failover-extends-leases.md)
- [seed-330010660: the simulation failed a shard in its documented backoff](bug-seed-330010660-backoff-outlasts-the-check.md)
- [slow-majority: a bare majority with one slow disk elected no primary](bug-slow-majority-elects-no-primary.md)
- [space-1: setting the costs of shards was refused at a full quota](bug-space-1-costs-refused-at-a-full-quota.md)
- [space-2: a paused `backup save` blocked others beyond their timeout](bug-space-2-paused-save-blocks-others.md)
- [stale-rejection: calls failed with `ErrUnauthenticated` after the credentials had become valid](bug-stale-rejection-fails-new-calls.md)
- [storage-1: a starting replica truncated entries that its state had not flushed](bug-storage-1-log-truncated-beyond-durable-state.md)
- [storage-2: a replica never caught up if verifying a snapshot took 2 minutes](bug-storage-2-slow-snapshot-verification.md)
- [storage-3: `rm` stopped a full cell for good](bug-storage-3-rm-stops-a-full-cell.md)
- [storage-4: beside a paged read, deletions consumed the reserve](bug-storage-4-views-consume-the-reserve.md)
- [storage-5: the results of refused writes stopped a full cell for good](bug-storage-5-refused-writes-fill-the-disks.md)
- [successors-1: after the removal of an access rule, the repeat of an acquire hid its grant](bug-successors-1-denial-hides-a-claim.md)
- [suffixes-1: a relayed log suffix that had to be read from the disk was never sent](bug-suffixes-1-relay-from-the-disk.md)
- [tenants-1: a replica loaded a certificate without `clientAuth`](bug-tenants-1-certificate-without-client-usage.md)
- [tenants-2: restarts that shared a name counted as a crash loop](bug-tenants-2-shared-name-is-no-crash-loop.md)
- [tenants-3: shards that had recovered were not balanced for five minutes](bug-tenants-3-recovered-shards-are-not-balanced.md)
- [tenants-4: a dial during a certificate renewal ended calls for good](bug-tenants-4-dial-during-a-certificate-renewal.md)
- [tenants-5: one shard without a worker hid the outage of a dependency](bug-tenants-5-shard-without-worker-hides-outage.md)
- [tenants-6: `mirror` deleted the files of a user's copied `configmap`](bug-tenants-6-copied-configmap-is-deleted.md)
- [tenants-7: a waiter whose rule was removed was not told so](bug-tenants-7-waiter-is-not-told-of-its-denial.md)
- [tenants-8: a burst of events closed the HTTP/2 connections of watchers that were reading](bug-tenants-8-http2-watch-eviction.md)
- [tenants-9: `quota show` and `status` omitted the shards of groups](bug-tenants-9-shards-in-quota-reports.md)
- [timelines-1: an admission that committed before the extension hid an outage](bug-timelines-1-admission-hides-an-outage.md)
- [timelines-2: a failover after a late admission extended every lease](bug-timelines-2-late-admission-extends-the-leases.md)
- [timelines-3: a stamp from before an outage hid that outage](bug-timelines-3-earlier-stamp-hides-an-outage.md)
- [timelines-4: one outage was compensated twice](bug-timelines-4-outage-is-compensated-twice.md)
- [An error named the wrong JSON type](bug-transcripts-lead-wrong-json-type-in-an-error.md)
- [upgrades-1: the steps for `no_intact_state` started no scrub beside a gateway-only member](bug-upgrades-1-backup-skips-the-damaged-voter.md)
- [upgrades-2: the removal of the last voter of an earlier release started the upgrade too early](bug-upgrades-2-removal-starts-the-upgrade-early.md)
- [upgrades-3: `backup restore` refused the extracts of one cell's survivors](bug-upgrades-3-survivors-appear-unrelated.md)
- [volumes-1: refused writes on exhausted disks starved the renewals](bug-volumes-1-refused-writes-starve-renewals.md)
- [votes-1: a late vote behind large writes blocked the first commit](bug-votes-1-late-vote-blocks-the-first-commit.md)
- [waits-1: cancellations without an effect stopped a full cell](bug-waits-1-cancellations-stop-a-full-cell.md)
- [waits-2: `mirror` deleted a user's files in `configmap`](bug-waits-2-mirror-deletes-own-configmap.md)
- [waits-3: early in a crash loop, a drain gave shards to dead sessions](bug-waits-3-drain-early-in-a-crash-loop.md)
- [windows-1: writes that timed out lengthened the primary's queue, and starved the renewals](bug-windows-1-expired-writes-starve-renewals.md)
- [workers-1: one bad worker took the recovered shards of a group out of service](bug-workers-1-bad-worker-blames-recovered-shards.md)
- [workers-2: after staggered crashes, one new worker got 13 times its share](bug-workers-2-staggered-crashes-lose-shares.md)
- [workers-3: `mirror` did not start on its directory without read or search permission](bug-workers-3-mirror-cannot-open-its-directory.md)

# Decisions

Each entry records one decision as it was made: the problem, the options with their measurements, and what failed.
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
- [gateway-cpu](gateway-cpu.md): Four small reductions of the CPU time of a gateway, and what the file history costs a cell.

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
- [takeover-cache-misses](takeover-cache-misses.md): The last small gains of a takeover, its planner and a router, and why the p99 stays above its target.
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
- [drill-commands](drill-commands.md): A drill can run a team's own worker.
- [drill-evidence](drill-evidence.md): A drill does not pass without evidence.
- [drill-gateways](drill-gateways.md): Drills start gateways and count packets.
- [drill-report-attribution](drill-report-attribution.md): The report attributes elections and lost writes.
- [time-analysis](time-analysis.md): The report names the first saturated resource, and splits the latency of a sample of the requests.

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

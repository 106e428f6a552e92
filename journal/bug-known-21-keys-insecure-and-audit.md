# known-21: `dev` served every local user, pods share their keys, and a crash loses audit records

**Found by** the list of known bugs.

**`dev`: fixed.** Where the kernel cannot tell users apart, it passed `--insecure` to its replicas and only printed a note. It now refuses
to start there without its own `--insecure`.
The test is `TestDevRequiresInsecureWhereTheKernelIdentifiesNoUser`.

**Drills: fixed.** In such a sandbox a drill uses TLS, as it does on several machines, so only holders of its certificates reach the cell's data. A script
can still set `tls` to `false`, and the profiling listener has no TLS. The test is `TestDrillUsesTLSWhereTheKernelIdentifiesNoUser`.

**Keys: open.** The pods of a StatefulSet have one template, so each mounts the Secret with all keys. Any one of them already has every
permission. A `subPathExpr` mount gets no updates, which ends rotation without a restart. One StatefulSet for each member would fix it, but renames
the pods and volume claims of existing cells. That was not tried, because no cluster was available to test it.
`TestPodMountsOnlyItsOwnKey` is the expected failure.

**Audit records: open.** A change commits on a majority, and only then can its gateway log it, so a crash in between loses the record. Logging
first would make requests wait for standard error, which a replica must never do. The remaining design is an [audit log in the replicated
state](audit-log.md), which needs a new stored format and interface, and was not built.
`TestAuditRecordOfAnAcknowledgedChangeSurvivesACrash` is the expected failure.

# known-21: `dev` served every local user, pods share their keys, and a crash loses audit records

**Found by** the list of known bugs.

**`dev`: fixed.** Where the kernel cannot tell users apart, it passed `--insecure` to its replicas and only printed a note. It now refuses
to start there without its own `--insecure`.
The test is `TestDevRequiresInsecureWhereTheKernelIdentifiesNoUser`.

**Drills: fixed.** In such a sandbox a drill uses TLS, as it does on several machines, so only holders of its certificates reach the cell's data. A script
can still set `tls` to `false`, and the profiling listener has no TLS. The test is `TestDrillUsesTLSWhereTheKernelIdentifiesNoUser`.

**Keys: fixed later by the [Helm chart](../decisions/helm-chart.md),** with a StatefulSet for each member. The first attempt follows. The pods of a StatefulSet have one template, so each mounts the Secret with all keys. Any one of them already has every
permission, and a leak of one requires a new CA, so the other keys add only the names of other members.

| Option | Outcome |
|---|---|
| A `subPathExpr` mount | Tried without Kubernetes, with a bind mount of one directory and the symbolic links with which the kubelet [updates a Secret](https://github.com/kubernetes/kubernetes/issues/50345). After a renewal the replica logged `TLS files rejected` and kept its old certificate. One that read the whole volume reloaded |
| A StatefulSet for each member | Not built. It renames the pods and volume claims of existing cells, and applying a new image would restart all five at once |
| A sidecar that copies one pair | Not built. The pod still has all keys, and the image needs a new command |
| A [`podCertificate`](https://www.kubernetes.io/docs/concepts/storage/projected-volumes) volume | Not built. It gives each pod its own key, but needs a signer in the cluster that sets the role and name |

`TestPodMountsOnlyItsOwnKey` was the expected failure. It also refused a `subPath` mount, which its first version would have taken for the fix.

**Audit records: open.** With standard error as a file, SIGKILL immediately after the response lost the record of 1 of 30 changes on a busy machine.
No fix exists while that stream is the only destination. If it is blocked, the replica either waits for it, which it must never do, or acknowledges a change
whose record is only in memory. A local file that is synced before the response would still miss a change that commits after its gateway has crashed,
and is lost with the machine. The remaining design is an [audit log in the replicated
state](../decisions/audit-log.md), which needs a new stored format and interface, and was not built.
`TestAuditRecordOfAnAcknowledgedChangeSurvivesACrash` is the expected failure.

The [administrative history](../decisions/file-history.md) has since replicated the records of changes, so a crash no longer loses them.

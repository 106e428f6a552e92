# The Helm chart

**Problem.** The manifests had one StatefulSet for the voters and one for the gateways. Each pod could read every key. A rolling update
deleted a pod although others were down, which erased its continuity record and stopped the cell. `GOMAXPROCS` followed the node's cores,
nothing set `GOMEMLIMIT`, the gateways were not scraped, and the advertised names resolved in one namespace.

## A key for each voter, and the rollout

| Option | Outcome |
|---|---|
| One StatefulSet | Its pods mount the same Secret; see the [earlier attempt](../bugs/known-21-keys-insecure-and-audit.md) |
| A ReplicaSet for each voter | Not built. It could keep the old host names and claims, but it starts a replacement while the old pod may still run |
| A StatefulSet for each voter, with `RollingUpdate` | One `helm upgrade` replaces all five pods at once |
| **The same with `OnDelete`, and a script that evicts** | Chosen. The disruption budget covers a rollout and a drain together, so the two cannot each take a voter |
| That script as a Helm hook | Not built. It needs a second image, and a service account that can read a voter's key through `exec` |

The budget alone is not enough. The pods of a lost node stay ready until Kubernetes notices, and without `member check-stop` the script evicted
a third voter in that interval. A drain in the same interval still can.

Each voter has a Service with a cluster IP. With a headless Service, a rollout of 10 s could outdate all five addresses within one TTL of the cluster's DNS.

The voters have new names, so an existing cell moves by membership changes. With plain processes, five `member add` and five `member remove` kept a
file, and the lock of a client that had only the old endpoints.

## A rescheduled pod after the loss of a zone

The chart prevents the replacements that Kubernetes starts: the budget refuses a drain, the highest priority prevents preemption, and unlimited
tolerations keep the pod on an unreachable node. The memory request equals the limit, so node pressure evicts a voter last. If a third pod is deleted by hand, or
its node reboots, the cell waits for a fourth voter or `confirm-disks`, as on any machine.

Two ways to avoid that wait were rejected. `--always-confirm-disk` loses writes after a reverted volume. A record in the node's `/dev/shm` would outlast
the pod, but also a period on another node, and that stale record would verify an outdated disk.

## Gateways

A pod can read its node's zone only from Kubernetes 1.35, so each zone has a Deployment and an autoscaler. The pods of a Deployment have no host names, and HTTP
clients compare the advertised host with the shared certificate. The DNS has a name for each pod's IP address, but with dashes, which the downward API cannot
produce. `serve --advertise-http-domain` does.

The first version required a node without a voter, as the manifests did. Two test runs then failed, because gateways took the nodes while the voters waited for
their volumes. The voters preempted them, but the scheduler had not retried those voters a minute later. A gateway could take a voter's node during a rollout too, so the
term is now only preferred.

The image has no shell to delete old backup files, so each weekday has a CronJob that replaces its own file.

## Tests

`deploy/helm` starts etcd, the API server, the controller manager and the scheduler of Kubernetes 1.34. A fake kubelet runs each scheduled pod under bubblewrap,
with the pod's variables, mounts and probes, and a hosts file that has only fully qualified names. The test takes 30 to 35 s on two cores. Each of these changes made it fail:

| Change | Subtest |
|---|---|
| A voter also mounts another voter's Secret | `EachPodMountsOnlyItsOwnKey` |
| `RollingUpdate`; no `check-stop`; a budget of 0 | `RolloutWaitsForALostZoneAndThenCompletes` |
| No priority class; the default tolerations | `OnlyTheDisruptionBudgetPermitsAnEviction` |
| No `GOMAXPROCS` and `GOMEMLIMIT`; a PodMonitor for the voters only | `EveryMemberIsScrapedAndHasItsRuntimeLimits` |
| A voter advertises a short name; a gateway advertises its IP address | `AdvertisedNamesWorkInAnotherNamespace` |

These were checked once. The schemas of the Prometheus Operator accepted the monitoring resources. A setting with which `serve` exits stopped the rollout at the first
voter, and `helm rollback` with the script repaired it. None of 231 writes failed during that and a further rollout; the slowest took 341 ms.

## Not run

No kubelet, container runtime, image, cluster DNS, Service proxy, volume driver, metrics server or Prometheus Operator was run. These parts are therefore untested:
file ownership and the other security settings, the memory limit, the update of a mounted Secret, scaling by CPU usage, the CronJobs' schedules, actual preemption,
IPv6, a restore, and the move from the manifests on a cluster. The processes listen on a loopback address each, and not on the wildcard address.

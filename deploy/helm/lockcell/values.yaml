# docs/operations/kubernetes.md describes the installation.

# Build it from deploy/Dockerfile.
image: lockcell:local
imagePullSecrets: []
clusterDomain: cluster.local

# Values of the node label topology.kubernetes.io/zone, such as [a, b, c]. The voters are assigned to them in turn, and
# each zone has its own gateways. Do not change the list later, because a voter's volume stays in its zone.
# With an empty list, the scheduler spreads the voters where it can, and no member knows its zone.
zones: []

# A ConfigMap whose key ca.crt has further CAs, which can certify only clients.
clientCAConfigMap: ""

# Further flags of "lockcell serve" for all members, such as {LOCKCELL_LOG_LEVEL: debug}.
env:
  LOCKCELL_LOG_FORMAT: json
# The securityContext.sysctls of all members. See "Network" in docs/operations/sizing.md.
sysctls: []

# The voters of another release, as NAME=HOST:7601,... If it is set, the voters of this release are standby members of
# that cell until "lockcell promote".
standbyOf: ""

voters:
  # 3 or 5. A later change also needs "lockcell member add" or "lockcell member remove".
  count: 5
  # The CPU request and GOMAXPROCS.
  coreCount: 4
  # The memory request and limit. GOMEMLIMIT is 80% of it.
  memoryMiB: 4096
  storageSize: 100Gi
  # Empty selects the cluster's default class.
  storageClassName: ""
  # Empty creates a class with the highest priority that a workload can have, so that no other workload preempts a voter.
  priorityClassName: ""
  nodeSelector: {}
  tolerations: []

gateways:
  enabled: false
  # The limits of the autoscaler, for each zone.
  minCount: 2
  maxCount: 16
  # At 50, the gateways of two zones can take the clients of a third.
  targetCPUPercent: 50
  coreCount: 4
  memoryMiB: 4096
  # The request for the node's ephemeral storage. A gateway has no durable volume.
  storageSize: 20Gi
  nodeSelector: {}
  tolerations: []

backup:
  # An existing PersistentVolumeClaim for the backup files. Empty disables the backups.
  claimName: ""
  # Each entry is a CronJob that replaces the file NAME.backup. These keep one week.
  schedules:
    - {name: mon, schedule: "0 3 * * 1"}
    - {name: tue, schedule: "0 3 * * 2"}
    - {name: wed, schedule: "0 3 * * 3"}
    - {name: thu, schedule: "0 3 * * 4"}
    - {name: fri, schedule: "0 3 * * 5"}
    - {name: sat, schedule: "0 3 * * 6"}
    - {name: sun, schedule: "0 3 * * 0"}

# These resources need the Prometheus Operator.
monitoring:
  enabled: false
  # The labels by which your Prometheus selects its PodMonitors and PrometheusRules.
  labels: {}
  # Set it with: --set-file monitoring.alertRules=deploy/prometheus/alerts.yml
  alertRules: ""

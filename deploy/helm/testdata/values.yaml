# The values that the installed release of the tests leaves at their defaults.
image: example.com/lockcell@sha256:0000000000000000000000000000000000000000000000000000000000000000
imagePullSecrets: [{name: registry}]
clusterDomain: example.internal
zones: ["1"]
clientCAConfigMap: workload-ca
env: {LOCKCELL_MAX_WATCHES: "1000000"}
sysctls: [{name: net.ipv4.tcp_keepalive_time, value: "60"}]
voters:
  count: 3
  memoryMiB: 1048576
  storageClassName: local-ssd
  priorityClassName: system-cluster-critical
  nodeSelector: {pool: voters}
  tolerations: [{key: dedicated, operator: Exists}]
gateways:
  enabled: true
  nodeSelector: {pool: gateways}
  tolerations: [{key: dedicated, operator: Exists}]
backup:
  claimName: backups
  schedules: [{name: everyhour123, schedule: "@hourly"}]
monitoring:
  enabled: true
  labels: {release: prometheus}

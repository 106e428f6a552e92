{{- /*
Each voter is a StatefulSet of one pod, because the pods of one StatefulSet would mount the same Secret.
journal/decisions/helm-chart.md has the alternatives.
*/}}
{{- $zones := .Values.zones | default (list "") }}
{{- $standbyOf := .Values.standbyOf }}
{{- if and $standbyOf (or .Values.gateways.enabled .Values.backup.claimName) }}
{{- fail "standbyOf excludes gateways.enabled and backup.claimName: enable them after the promotion" }}
{{- end }}
{{- range $index, $name := splitList " " (include "lockcell.voterNames" .) }}
{{- $host := printf "%s.%s" $name (include "lockcell.serviceDomain" $) }}
{{- if contains (printf ",%s=" $name) (printf ",%s" $standbyOf) }}
{{- fail (printf "standbyOf lists %s, expected the voters of a release with another name" $name) }}
{{- end }}
{{- $peers := ternary (include "lockcell.peers" $) (printf "%s,%s=%s:7601" $standbyOf $name $host) (empty $standbyOf) }}
---
{{- /* The Service has a cluster IP, so that no cached DNS answer is outdated after the pod is replaced. */}}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "lockcell.voterLabels" $ | nindent 4 }}
spec:
  {{- /* A voter becomes ready only after its peers have reached it. */}}
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: {{ $name }}
  ports:
    - {name: client, port: 7401}
    - {name: https, port: 7501}
    - {name: peer, port: 7601}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "lockcell.voterLabels" $ | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: 1
  {{- /* With RollingUpdate, the controller deletes a pod although other voters are down. roll-voters.sh replaces the pods. */}}
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      app.kubernetes.io/name: {{ $name }}
  template:
    metadata:
      labels:
        {{- include "lockcell.voterLabels" $ | nindent 8 }}
        app.kubernetes.io/name: {{ $name }}
    spec:
      {{- include "lockcell.memberFields" (dict
        "root" $
        "settings" $.Values.voters
        "zone" (index $zones (mod $index (len $zones)))
        "secretName" $name
        "variables" (list
          (dict "name" "LOCKCELL_NAME" "value" $name)
          (dict "name" "LOCKCELL_ROLE" "value" (ternary "voter" "standby" (empty $standbyOf)))
          (dict "name" "LOCKCELL_PEERS" "value" $peers)
          (dict "name" "LOCKCELL_ADVERTISE_CLIENT" "value" (printf "%s:7401" $host))
          (dict "name" "LOCKCELL_ADVERTISE_HTTP" "value" (printf "%s:7501" $host)))
        "requests" (dict)
      ) | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "lockcell.voterLabels" $ | nindent 18 }}
      {{- if not $.Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "lockcell.voterLabels" $ | nindent 14 }}
      {{- end }}
      {{- /* Preemption and the eviction from an unreachable node ignore the disruption budget, and erase the continuity record. */}}
      priorityClassName: {{ include "lockcell.priorityClassName" $ | quote }}
      tolerations:
        - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute}
        - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute}
        {{- range $.Values.voters.tolerations }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.voters.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $.Values.voters.storageSize }}}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-voters
  labels: {{- include "lockcell.voterLabels" . | nindent 4 }}
spec:
  {{- /* Only an integer minAvailable works for the pods of several controllers. */}}
  minAvailable: {{ sub .Values.voters.count 1 }}
  selector:
    matchLabels: {{- include "lockcell.voterLabels" . | nindent 6 }}
{{- if not .Values.voters.priorityClassName }}
---
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: {{ include "lockcell.priorityClassName" . }}
  labels: {{- include "lockcell.voterLabels" . | nindent 4 }}
value: 1000000000
description: The voters of a lockcell cell, which other workloads must not preempt.
{{- end }}

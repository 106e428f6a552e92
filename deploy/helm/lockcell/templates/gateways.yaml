{{- if .Values.gateways.enabled }}
{{- $settings := .Values.gateways }}
{{- $zones := .Values.zones | default (list "") }}
{{- if gt (int $settings.minCount) (int $settings.maxCount) }}
{{- fail (printf "gateways.minCount is %v, expected at most gateways.maxCount, %v" $settings.minCount $settings.maxCount) }}
{{- end }}
{{- /* A cell lists at most 256 gateways, and a rollout needs some of those entries. */}}
{{- if gt (mul $settings.maxCount (len $zones)) 200 }}
{{- fail (printf "gateways.maxCount is %v in each of %d zones, expected at most 200 in total" $settings.maxCount (len $zones)) }}
{{- end }}
{{- /* Each zone has a Deployment, because a pod cannot read its node's zone before Kubernetes 1.35. */}}
{{- range $index, $zone := $zones }}
{{- $name := printf "%s-gateway-%d" $.Release.Name $index }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "lockcell.gatewayLabels" $ | nindent 4 }}
spec:
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  {{- /* The clients need 30 s to move to a new gateway. */}}
  minReadySeconds: 30
  selector:
    matchLabels:
      app.kubernetes.io/name: {{ $name }}
  template:
    metadata:
      labels:
        {{- include "lockcell.gatewayLabels" $ | nindent 8 }}
        app.kubernetes.io/name: {{ $name }}
      annotations:
        cluster-autoscaler.kubernetes.io/safe-to-evict: "true"
    spec:
      {{- /* The brackets are valid around an IPv4 or an IPv6 address. */}}
      {{- include "lockcell.memberFields" (dict
        "root" $
        "settings" $settings
        "zone" $zone
        "secretName" (printf "%s-gateways" $.Release.Name)
        "variables" (list
          (dict "name" "POD_IP" "valueFrom" (dict "fieldRef" (dict "fieldPath" "status.podIP")))
          (dict "name" "LOCKCELL_NAME" "valueFrom" (dict "fieldRef" (dict "fieldPath" "metadata.name")))
          (dict "name" "LOCKCELL_ROLE" "value" "gateway")
          (dict "name" "LOCKCELL_PEERS" "value" (printf "%s,$(LOCKCELL_NAME)=[$(POD_IP)]:7601" (include "lockcell.peers" $)))
          (dict "name" "LOCKCELL_ADVERTISE_HTTP" "value" "[$(POD_IP)]:7501")
          (dict "name" "LOCKCELL_ADVERTISE_HTTP_DOMAIN" "value" (include "lockcell.podDomain" $)))
        "requests" (dict "ephemeral-storage" $settings.storageSize)
        "volumes" (list (dict "name" "data" "emptyDir" (dict)))
      ) | nindent 6 }}
      {{- /* The clients should not share a link with consensus. A required term would let a gateway keep a voter pending. */}}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "lockcell.voterLabels" $ | nindent 20 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "lockcell.gatewayLabels" $ | nindent 14 }}
      tolerations: {{ toJson $settings.tolerations }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- include "lockcell.gatewayLabels" $ | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ int $settings.minCount }}
  maxReplicas: {{ int $settings.maxCount }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ int $settings.targetCPUPercent }}}
  behavior:
    {{- /* A client has connections to two gateways, so it keeps one. */}}
    scaleDown:
      policies: [{type: Pods, value: 1, periodSeconds: 60}]
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateways
  labels: {{- include "lockcell.gatewayLabels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "lockcell.gatewayLabels" . | nindent 6 }}
{{- end }}

{{- if .Values.monitoring.enabled }}
{{- $labels := merge (include "lockcell.labels" . | fromYaml) .Values.monitoring.labels }}
{{- $jobName := printf "lockcell/%s/%s" .Release.Namespace .Release.Name }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec:
  selector:
    matchLabels: {{- include "lockcell.labels" . | nindent 6 }}
    matchExpressions:
      - {key: app.kubernetes.io/component, operator: In, values: [voter, gateway]}
  podMetricsEndpoints:
    - port: https
      scheme: https
      interval: 15s
      tlsConfig:
        {{- /* Prometheus connects to a pod's IP address. "lockcell cert issue" puts this name in every member's certificate. */}}
        serverName: localhost
        ca: {secret: {name: {{ .Release.Name }}-prometheus, key: ca.crt}}
        cert: {secret: {name: {{ .Release.Name }}-prometheus, key: tls.crt}}
        keySecret: {name: {{ .Release.Name }}-prometheus, key: tls.key}
      relabelings:
        {{- /* The alerts need one job for each cell, with a name that starts with "lockcell". */}}
        - {action: replace, targetLabel: job, replacement: {{ $jobName }}}
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
{{- with .Values.monitoring.alertRules }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $.Release.Name }}
  labels: {{ toJson $labels }}
spec: {{- nindent 2 . }}
{{- end }}
{{- end }}

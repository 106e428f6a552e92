{{/* The labels that select all pods of the release. */}}
{{- define "lockcell.labels" -}}
app.kubernetes.io/part-of: lockcell
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The suffix that makes the name of a Service resolve in every namespace. */}}
{{- define "lockcell.serviceDomain" -}}
{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The domain in which the cluster's DNS resolves 10-1-2-3 to the address 10.1.2.3. */}}
{{- define "lockcell.podDomain" -}}
{{ .Release.Namespace }}.pod.{{ .Values.clusterDomain }}
{{- end }}

{{/* The space-separated names of the voters. Each also names its StatefulSet, its Service and its Secret. */}}
{{- define "lockcell.voterNames" -}}
{{ range $index := until (int .Values.voters.count) }}{{ if $index }} {{ end }}{{ $.Release.Name }}-voter-{{ $index }}{{ end }}
{{- end }}

{{- define "lockcell.peers" -}}
{{- range $index, $name := splitList " " (include "lockcell.voterNames" .) }}
{{- if $index }},{{ end }}{{ $name }}={{ $name }}.{{ include "lockcell.serviceDomain" $ }}:7601
{{- end }}
{{- end }}

{{- define "lockcell.endpoints" -}}
{{- range $index, $name := splitList " " (include "lockcell.voterNames" .) }}
{{- if $index }},{{ end }}{{ $name }}.{{ include "lockcell.serviceDomain" $ }}:7401
{{- end }}
{{- end }}

{{- define "lockcell.priorityClassName" -}}
{{ .Values.voters.priorityClassName | default (printf "lockcell.%s.%s" .Release.Namespace .Release.Name) }}
{{- end }}

{{/* The fields of every pod's spec. */}}
{{- define "lockcell.podFields" -}}
automountServiceAccountToken: false
{{- /* Service links would add LOCKCELL_* variables. */}}
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* The fields of every container. */}}
{{- define "lockcell.containerFields" -}}
name: lockcell
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The variables of the client commands. "lockcell serve" reads the same TLS files. */}}
{{- define "lockcell.clientVariables" -}}
- {name: LOCKCELL_ENDPOINTS, value: {{ include "lockcell.endpoints" . | quote }}}
- {name: LOCKCELL_TLS_CA, value: /etc/lockcell/ca.crt}
- {name: LOCKCELL_TLS_CERT, value: /etc/lockcell/tls.crt}
- {name: LOCKCELL_TLS_KEY, value: /etc/lockcell/tls.key}
{{- end }}

{{/*
The part of a pod's spec that voters and gateways share. The argument is a dictionary:
  root        the root context
  settings    .Values.voters or .Values.gateways
  zone        the member's zone, or ""
  secretName  the Secret with its certificate
  variables   further environment variables, as a list
  requests    further resource requests, as a dictionary
  volumes     further volumes, as a list
*/}}
{{- define "lockcell.memberFields" -}}
{{- $values := .root.Values }}
{{- $memory := printf "%dMi" (int .settings.memoryMiB) }}
{{- include "lockcell.podFields" .root }}
  sysctls: {{ toJson $values.sysctls }}
{{- $zoneSelector := ternary (dict) (dict "topology.kubernetes.io/zone" .zone) (empty .zone) }}
nodeSelector: {{ merge $zoneSelector .settings.nodeSelector | toJson }}
containers:
  - {{- include "lockcell.containerFields" .root | nindent 4 }}
    args: [serve]
    env:
      {{- range .variables }}
      - {{ toJson . }}
      {{- end }}
      {{- include "lockcell.clientVariables" .root | nindent 6 }}
      {{- with .zone }}
      - {name: LOCKCELL_ZONE, value: {{ quote . }}}
      {{- end }}
      {{- if $values.clientCAConfigMap }}
      - {name: LOCKCELL_TLS_CLIENT_CA, value: /etc/lockcell-clients/ca.crt}
      {{- end }}
      - {name: LOCKCELL_RUNTIME_DIR, value: /run/lockcell}
      {{- /* Go derives GOMAXPROCS only from a CPU limit, and GOMEMLIMIT from nothing. */}}
      - {name: GOMAXPROCS, value: "{{ int .settings.coreCount }}"}
      - {name: GOMEMLIMIT, value: {{ div (mul (int .settings.memoryMiB) 4) 5 }}MiB}
      {{- range $name, $value := $values.env }}
      - {name: {{ quote $name }}, value: {{ quote $value }}}
      {{- end }}
    ports:
      - {name: client, containerPort: 7401}
      - {name: https, containerPort: 7501}
      - {name: peer, containerPort: 7601}
    {{- /* There is no CPU limit, because throttling pauses the primary for long enough to cause elections. */}}
    resources:
      requests: {{ merge (dict "cpu" (int .settings.coreCount | toString) "memory" $memory) .requests | toJson }}
      limits: {memory: {{ $memory }}}
    readinessProbe:
      httpGet: {path: "/readyz{{ if $values.standbyOf }}?standby=true{{ end }}", port: https, scheme: HTTPS}
      periodSeconds: 2
      timeoutSeconds: 2
    livenessProbe:
      httpGet: {path: /livez, port: https, scheme: HTTPS}
      timeoutSeconds: 5
      failureThreshold: 6
    {{- /* A mount with a subPath would get no renewed certificate. */}}
    volumeMounts:
      - {name: data, mountPath: /var/lib/lockcell}
      - {name: runtime, mountPath: /run/lockcell}
      - {name: tls, mountPath: /etc/lockcell, readOnly: true}
      {{- if $values.clientCAConfigMap }}
      - {name: client-ca, mountPath: /etc/lockcell-clients, readOnly: true}
      {{- end }}
volumes:
  {{- /* The continuity record outlasts a restart of the container, and not the pod. */}}
  - {name: runtime, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
  - {name: tls, secret: {secretName: {{ .secretName }}, defaultMode: 288}} # Mode 0440.
  {{- with $values.clientCAConfigMap }}
  - {name: client-ca, configMap: {name: {{ quote . }}}}
  {{- end }}
  {{- range .volumes }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{- define "lockcell.voterLabels" -}}
{{ include "lockcell.labels" . }}
app.kubernetes.io/component: voter
{{- end }}

{{- define "lockcell.gatewayLabels" -}}
{{ include "lockcell.labels" . }}
app.kubernetes.io/component: gateway
{{- end }}

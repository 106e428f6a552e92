{{- /* The limit leaves room for the suffixes of a gateway's pod and of a CronJob. */}}
{{- if not (regexMatch "^[a-z][-a-z0-9]{0,29}$" .Release.Name) }}
{{- fail (printf "the release name is %q, expected a letter and at most 29 further letters, digits and dashes" .Release.Name) }}
{{- end }}
{{- /* The input of issue-certificates.sh. Each key names a Secret and its certificate, and the value is "ROLE [HOST]". */}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-certificates
  labels: {{- include "lockcell.labels" . | nindent 4 }}
data:
  {{- range splitList " " (include "lockcell.voterNames" .) }}
  {{ . }}: {{ if $.Values.standbyOf }}standby{{ else }}replica{{ end }} {{ . }}.{{ include "lockcell.serviceDomain" $ }}
  {{- end }}
  {{- if .Values.gateways.enabled }}
  {{ .Release.Name }}-gateways: gateway *.{{ include "lockcell.podDomain" . }}
  {{- end }}
  {{- if .Values.backup.claimName }}
  {{ .Release.Name }}-backup: operator
  {{- end }}
  {{- if .Values.monitoring.enabled }}
  {{ .Release.Name }}-prometheus: client
  {{- end }}

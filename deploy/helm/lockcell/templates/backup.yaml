{{- if .Values.backup.claimName }}
{{- range .Values.backup.schedules }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-backup-{{ .name }}
  labels: {{- include "lockcell.labels" $ | nindent 4 }}
spec:
  schedule: {{ quote .schedule }}
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      template:
        metadata:
          labels:
            {{- include "lockcell.labels" $ | nindent 12 }}
            app.kubernetes.io/component: backup
        spec:
          {{- include "lockcell.podFields" $ | nindent 10 }}
          restartPolicy: Never
          containers:
            - {{- include "lockcell.containerFields" $ | nindent 14 }}
              args: [backup, save, /backups/{{ .name }}.backup]
              env: {{- include "lockcell.clientVariables" $ | nindent 16 }}
              resources:
                requests: {cpu: 500m, memory: 256Mi}
              volumeMounts:
                - {name: backups, mountPath: /backups}
                - {name: tls, mountPath: /etc/lockcell, readOnly: true}
          volumes:
            - {name: backups, persistentVolumeClaim: {claimName: {{ quote $.Values.backup.claimName }}}}
            - {name: tls, secret: {secretName: {{ $.Release.Name }}-backup, defaultMode: 288}} # Mode 0440.
{{- end }}
{{- end }}

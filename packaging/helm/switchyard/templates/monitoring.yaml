{{- if .Values.monitoring.tokenSecret }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  jobLabel: app.kubernetes.io/instance
  selector:
    matchLabels: {{ include "switchyard.labels" . }}
  podMetricsEndpoints:
    - port: https
      scheme: https
      authorization:
        credentials: {name: {{ quote .Values.monitoring.tokenSecret }}, key: token}
      tlsConfig:
        serverName: {{ .Release.Name }}-0.{{ include "switchyard.domain" . }}
        ca:
          secret: {name: {{ include "switchyard.secret" . }}, key: ca.pem}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "alerts.yml" | nindent 2 }}
{{- end }}

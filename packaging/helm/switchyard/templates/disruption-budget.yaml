apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "switchyard.labels" . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "switchyard.labels" . }}

apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "switchyard.labels" . }}
spec:
  selector: {{ include "switchyard.labels" . }}
  ports:
    - {name: https, port: 7400}
    - {name: client, port: 7401}
---
# Gives each node its name. Nodes must find each other before any can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{ include "switchyard.labels" . }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "switchyard.labels" . }}
  ports:
    - {name: https, port: 7400}
    - {name: client, port: 7401}
    - {name: peer, port: 7402}

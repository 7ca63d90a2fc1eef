apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "switchyard.labels" . }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.replicas }}
  # No node is ready alone, so all start together. An update still takes one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ include "switchyard.labels" . }}
  template:
    metadata:
      labels: {{ include "switchyard.labels" . }}
    spec:
      {{- with .Values.serviceAccount }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "switchyard.labels" . }}
      {{- if gt (int .Values.zones) 1 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: {{ .Values.zones }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{ include "switchyard.labels" . }}
      {{- end }}
      containers:
        - name: node
          image: {{ quote .Values.image }}
          command:
            - bash
            - -c
            - >-
              exec switchyard node "$POD=$POD.{{ include "switchyard.domain" . }}${ZONE:+@$ZONE}" --found --bind 0.0.0.0
              --charter /etc/switchyard/charter.json --certs /etc/switchyard --data /var/lib/switchyard/node
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ .Values.zoneLabel }}']"}}
            - {name: SWITCHYARD_JAVA_OPTS, value: {{ quote .Values.javaOptions }}}
            # For an archive of classes, which shortens a restart.
            - {name: CACHE_DIRECTORY, value: /var/lib/switchyard}
            {{- range $name, $value := .Values.env }}
            - {name: {{ quote $name }}, value: {{ quote $value }}}
            {{- end }}
          {{- with .Values.envSecret }}
          envFrom:
            - secretRef: {name: {{ quote . }}}
          {{- end }}
          ports:
            - {name: https, containerPort: 7400}
            - {name: client, containerPort: 7401}
            - {name: peer, containerPort: 7402}
          # Holds an update or an eviction until this node has caught up, which after a lost disk can take hours.
          # There is no liveness probe: a node exits when it cannot go on, and killing a busy one adds a fault.
          startupProbe:
            httpGet: {path: /startupz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 1000000
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: {cpu: {{ quote .Values.cpu }}, memory: {{ .Values.memory }}}
            limits: {memory: {{ .Values.memory }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/switchyard}
            - {name: secret, mountPath: /etc/switchyard, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            - {name: shm, mountPath: /dev/shm}
            {{- if .Values.archiveClaim }}
            - {name: archive, mountPath: /archive}
            {{- end }}
      volumes:
        {{- with .Values.archiveClaim }}
        - name: archive
          persistentVolumeClaim: {claimName: {{ quote . }}}
        {{- end }}
        - name: secret
          secret: {secretName: {{ include "switchyard.secret" . }}, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
        - name: shm
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.disk }}}

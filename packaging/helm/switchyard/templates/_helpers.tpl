{{- define "switchyard.labels" -}}
{app.kubernetes.io/name: switchyard, app.kubernetes.io/instance: {{ quote .Release.Name }}}
{{- end }}

{{- define "switchyard.secret" -}}
{{ .Values.secret | default .Release.Name | quote }}
{{- end }}

{{- define "switchyard.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

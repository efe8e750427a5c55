{{- if or (lt (int .Values.storage.replicas) 2) (lt (int .Values.backend.replicas) 3) }}
{{- fail "storage.replicas must be at least 2, and backend.replicas at least 3" }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "tenure.metadata" (dict "root" . "role" "config") | nindent 2 }}
data:
  settings.toml: |
    {{- include "tenure.settings" . | trim | nindent 4 }}
  tenure.toml: |
    {{- include "tenure.settings" . | trim | nindent 4 }}
    {{- range $role := list "storage" "backend" }}
    {{- $context := dict "root" $ "role" $role }}
    {{- range $index := until (int (get $.Values $role).replicas) }}
    {{- $pod := printf "%s-%d" (include "tenure.name" $context) $index }}

    [[node]]
    name = "{{ $role }}-{{ $index }}"
    role = "{{ $role }}"
    host = "{{ $pod }}"
    address = "{{ $pod }}.{{ include "tenure.serviceHost" $context }}:{{ include "tenure.port" $context }}"
    listen_address = ":{{ include "tenure.port" $context }}"
    monitoring_address = ":{{ include "tenure.monitoringPort" $context }}"
    data_dir = "/var/lib/tenure/data"
    {{- end }}
    {{- end }}

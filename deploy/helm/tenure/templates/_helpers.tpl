{{/* The templates whose argument is a role's context take (dict "root" $ "role" ROLE). */}}

{{/* A StatefulSet's name has at most 52 characters. */}}
{{- define "tenure.name" -}}
{{- if gt (len .root.Release.Name) 43 }}{{ fail "the release's name must have at most 43 characters" }}{{ end -}}
{{ .root.Release.Name }}-{{ .role }}
{{- end }}

{{- define "tenure.labels" -}}
app.kubernetes.io/name: tenure
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "tenure.metadata" -}}
name: {{ include "tenure.name" . }}
namespace: {{ .root.Release.Namespace | quote }}
labels:
  {{- include "tenure.labels" . | nindent 2 }}
{{- end }}

{{- define "tenure.port" -}}
{{ get (dict "gateway" 7000 "metadata" 7100 "storage" 7200 "backend" 7300) .role }}
{{- end }}

{{- define "tenure.monitoringPort" -}}
{{ add (include "tenure.port" .) 50 }}
{{- end }}

{{/* The DNS name of a role's Service. */}}
{{- define "tenure.serviceHost" -}}
{{ include "tenure.name" . }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{- define "tenure.clusterId" -}}
{{ required "set clusterId to a name for this cluster's data" .Values.clusterId | toString }}
{{- end }}

{{/* The tables of tenure.toml other than [[node]]. Helm reads every number as a float, which toToml would write as 256.0. */}}
{{- define "tenure.settings" -}}
{{- $tables := deepCopy .Values.config }}
{{- $_ := merge $tables (dict "cluster" (dict "id" (include "tenure.clusterId" .) "secrets_directory" "/etc/tenure/secrets")) }}
{{- if .Values.gateway.certificateSecretName }}
{{- $_ := merge $tables (dict "s3" (dict "certificate_file" "/etc/tenure/https/tls.crt" "key_file" "/etc/tenure/https/tls.key")) }}
{{- end }}
{{- range $table, $keys := $tables }}
[{{ $table }}]
{{- range $key, $value := $keys }}
{{- if has $key (list "secret" "secret_key" "password" "key") }}{{ fail (printf "config.%s.%s belongs in the Secret that secretName names" $table $key) }}{{ end }}
{{ $key }} = {{ toJson $value }}
{{- end }}
{{- end }}
{{- end }}

{{/* The template of a role's pods. Pods restart for a change of the settings, and not for another number of servers. */}}
{{- define "tenure.podTemplate" -}}
{{- $values := .root.Values }}
{{- $role := get $values .role }}
{{- $isStateful := has .role (list "storage" "backend") }}
{{- $servesHTTPS := and (eq .role "gateway") $role.certificateSecretName -}}
metadata:
  labels:
    {{- include "tenure.labels" . | nindent 4 }}
  annotations:
    {{- $annotations := dict "checksum/settings" (include "tenure.settings" .root | sha256sum) }}
    {{- merge $annotations ($role.podAnnotations | default dict) | toYaml | nindent 4 }}
spec:
  automountServiceAccountToken: false
  # Their variables would have the prefix TENURE_.
  enableServiceLinks: false
  # The handover after SIGTERM takes at most 30 s.
  terminationGracePeriodSeconds: 45
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- with $values.imagePullSecrets }}
  imagePullSecrets: {{ toJson . }}
  {{- end }}
  {{- range $key, $value := pick $role "nodeSelector" "tolerations" "topologySpreadConstraints" "priorityClassName" }}
  {{ $key }}: {{ toJson $value }}
  {{- end }}
  affinity:
    podAntiAffinity:
      {{- $term := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" (dict "matchLabels" (include "tenure.labels" . | fromYaml)) }}
      {{- if $isStateful }}
      # The configuration gives each of these pods its own host label, so two on one machine could hold all copies of an object.
      requiredDuringSchedulingIgnoredDuringExecution: [{{ toJson $term }}]
      {{- else }}
      preferredDuringSchedulingIgnoredDuringExecution: [{weight: 100, podAffinityTerm: {{ toJson $term }}}]
      {{- end }}
  containers:
    - name: {{ .role }}
      image: {{ printf "%s:%s" $values.image.repository (required "set image.tag" $values.image.tag | toString) | quote }}
      imagePullPolicy: {{ $values.image.pullPolicy }}
      {{- if $isStateful }}
      args: [{{ .role }}, "--name={{ .role }}-$(POD_INDEX)"]
      env:
        - {name: POD_INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
        - {name: TENURE_CONFIG, value: /etc/tenure/config/tenure.toml}
      {{- else }}
      args:
        - {{ .role }}
        {{- if $role.grpc }}
        - "--grpc-address=:9092"
        {{- end }}
      env:
        - {name: TENURE_ADVERTISE_ADDRESS, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: TENURE_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: TENURE_JOIN, value: {{ include "tenure.serviceHost" (dict "root" .root "role" "backend") | quote }}}
        - {name: TENURE_CLUSTER_ID, value: {{ include "tenure.clusterId" .root | quote }}}
        - {name: TENURE_SECRETS_DIRECTORY, value: /etc/tenure/secrets}
        # The settings are local, since a backend server's copy of the ConfigMap can lag behind this pod's start.
        - {name: TENURE_CONFIG, value: /etc/tenure/config/settings.toml}
        # Port forwarding connects to the loopback address.
        - {name: TENURE_MONITORING_ADDRESS, value: ":{{ include "tenure.monitoringPort" . }}"}
        {{- if eq .role "gateway" }}
        - {name: TENURE_S3_ADDRESS, value: ":9000"}
        {{- end }}
      {{- end }}
      ports:
        - {name: nodes, containerPort: {{ include "tenure.port" . }}}
        - {name: monitoring, containerPort: {{ include "tenure.monitoringPort" . }}}
        {{- if eq .role "gateway" }}
        - {name: s3, containerPort: 9000}
        {{- end }}
        {{- if $role.grpc }}
        - {name: grpc, containerPort: 9092}
        {{- end }}
      # A node opens its ports only after it has reached the cluster, or opened its disk.
      startupProbe: {httpGet: {path: /healthz, port: monitoring}, periodSeconds: 1, timeoutSeconds: 5, failureThreshold: 1800}
      livenessProbe: {httpGet: {path: /healthz, port: monitoring}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
      # A stopping gateway serves until this has failed three times. A server that catches up is not ready, which holds back evictions and updates.
      readinessProbe: {httpGet: {path: /readyz, port: monitoring}, periodSeconds: 2, timeoutSeconds: 2, failureThreshold: 3}
      resources: {{ toJson ($role.resources | default dict) }}
      securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
      volumeMounts:
        - {name: config, mountPath: /etc/tenure/config, readOnly: true}
        - {name: secrets, mountPath: /etc/tenure/secrets, readOnly: true}
        {{- if $isStateful }}
        - {name: data, mountPath: /var/lib/tenure}
        {{- end }}
        {{- if $servesHTTPS }}
        - {name: https, mountPath: /etc/tenure/https, readOnly: true}
        {{- end }}
  volumes:
    - {name: config, configMap: {name: {{ .root.Release.Name }}-config}}
    - {name: secrets, secret: {secretName: {{ required "set secretName to a Secret with the files of 'tenure secrets generate'" $values.secretName | quote }}, defaultMode: 288}}
    {{- if $servesHTTPS }}
    - {name: https, secret: {secretName: {{ $role.certificateSecretName | quote }}, defaultMode: 288}}
    {{- end }}
{{- end }}

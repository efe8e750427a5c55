{{- range $role := list "gateway" "metadata" }}
{{- $context := dict "root" $ "role" $role }}
{{- $values := get $.Values $role }}
{{- $isAutoscaled := gt (int $values.maxReplicas) (int $values.replicas) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "tenure.metadata" $context | nindent 2 }}
spec:
  {{- if not $isAutoscaled }}
  replicas: {{ int $values.replicas }}
  {{- end }}
  minReadySeconds: 5
  strategy: {type: RollingUpdate, rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  selector:
    matchLabels:
      {{- include "tenure.labels" $context | nindent 6 }}
  template:
    {{- include "tenure.podTemplate" $context | nindent 4 }}
{{- if $isAutoscaled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  {{- include "tenure.metadata" $context | nindent 2 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ include "tenure.name" $context }}}
  minReplicas: {{ int $values.replicas }}
  maxReplicas: {{ int $values.maxReplicas }}
  metrics:
    - {type: Resource, resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ int $values.targetCPUUtilization }}}}}
  behavior:
    scaleDown:
      policies: [{type: Pods, value: 1, periodSeconds: 30}]
{{- end }}
{{- end }}
{{- $context := dict "root" . "role" "gateway" }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "tenure.metadata" $context | nindent 2 }}
spec:
  type: {{ .Values.gateway.serviceType }}
  selector:
    {{- include "tenure.labels" $context | nindent 4 }}
  ports:
    - {name: s3, port: 9000, targetPort: s3}
    {{- if .Values.gateway.grpc }}
    - {name: grpc, port: 9092, targetPort: grpc, appProtocol: grpc}
    {{- end }}
{{- /* The monitoring port has no TLS, so it stays out of the Service that may be public. */}}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "tenure.metadata" (dict "root" . "role" "status") | nindent 2 }}
spec:
  # The status explains why a server is not ready.
  publishNotReadyAddresses: true
  selector:
    {{- include "tenure.labels" (dict "root" . "role" "metadata") | nindent 4 }}
  ports:
    - {name: monitoring, port: 7150, targetPort: monitoring}

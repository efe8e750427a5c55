{{- range $role := list "storage" "backend" }}
{{- $context := dict "root" $ "role" $role }}
{{- $values := get $.Values $role }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "tenure.metadata" $context | nindent 2 }}
spec:
  clusterIP: None
  # A server becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector:
    {{- include "tenure.labels" $context | nindent 4 }}
  ports:
    - {name: nodes, port: {{ include "tenure.port" $context }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "tenure.metadata" $context | nindent 2 }}
spec:
  serviceName: {{ include "tenure.name" $context }}
  replicas: {{ int $values.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels:
      {{- include "tenure.labels" $context | nindent 6 }}
  template:
    {{- include "tenure.podTemplate" $context | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $values.size | quote }}}}
        {{- with $values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
{{- end }}

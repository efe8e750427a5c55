{{- range $role := list "gateway" "metadata" "storage" "backend" }}
{{- $context := dict "root" $ "role" $role }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "tenure.metadata" $context | nindent 2 }}
spec:
  # Two storage servers can hold all copies of an object, and two backend servers a quorum.
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "tenure.labels" $context | nindent 6 }}
{{- end }}

apiVersion: v2
name: tenure
description: An S3-compatible object store with atomic conditional writes
type: application
version: 0.1.0
# A stateful node takes its name from the label apps.kubernetes.io/pod-index.
kubeVersion: ">=1.28.0-0"

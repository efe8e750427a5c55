# docs/kubernetes.md describes the installation.

image:
  # Required: an image that deploy/Dockerfile has built.
  repository: tenure
  tag: ""
  pullPolicy: IfNotPresent
imagePullSecrets: []

# Required: a name for this cluster's data, of up to 32 characters. Only 'tenure restore' changes it.
clusterId: ""
# Required: a Secret with the files of 'tenure secrets generate'.
secretName: ""
clusterDomain: cluster.local

# Keys of the tables of tenure.toml: see docs/configuration.md.
config:
  cluster: {}
  s3:
    access_key: admin
  collection: {}
  monitoring: {}

# Every role also takes resources, nodeSelector, tolerations, topologySpreadConstraints, priorityClassName and podAnnotations.
gateway:
  replicas: 3
  # A maxReplicas above replicas adds a HorizontalPodAutoscaler.
  maxReplicas: 0
  targetCPUUtilization: 60
  # A Secret of the type kubernetes.io/tls, with which gateways serve HTTPS.
  certificateSecretName: ""
  # Serves Bazel's cache protocol on port 9092.
  grpc: false
  serviceType: ClusterIP
  resources:
    requests: {cpu: "2", memory: 2Gi}
    limits: {memory: 2Gi}

metadata:
  replicas: 3
  maxReplicas: 0
  targetCPUUtilization: 60
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}

# Each storage server, and each backend server, needs a machine of its own. Run 'tenure drain' before you lower replicas.
storage:
  replicas: 3
  size: 1Ti
  storageClassName: ""
  resources:
    requests: {cpu: "1", memory: 2Gi}

backend:
  replicas: 3
  size: 100Gi
  storageClassName: ""
  resources:
    requests: {cpu: "1", memory: 4Gi}

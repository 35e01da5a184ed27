image: tailfold:0.5.0
# True only until a new cluster has started. Afterward, a log node with an empty volume copies its
# data from its peers.
bootstrap: false

# For the Prometheus Operator. Every pod also has the prometheus.io annotations.
podMonitor:
  enabled: false
  labels: {}

log:
  replicas: 5
  storage: 500Gi
  storageClassName: ""
  # A second volume for the WAL, of at least 8Gi. To replace a lost disk, delete both claims.
  walStorage: ""
  walStorageClassName: ""
  # For a web identity, or for static archive credentials from a Secret.
  serviceAccountName: default
  envFrom: []
  resources:
    requests: { cpu: "4" }
    limits: { memory: 16Gi }

agent:
  replicas: 6
  resources:
    requests: { cpu: "2" }
    limits: { memory: 8Gi }

gateway:
  replicas: 2
  resources:
    requests: { cpu: "2" }
    limits: { memory: 4Gi }

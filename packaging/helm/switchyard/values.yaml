# What you built from the release's Dockerfile, with its tag.
image: ""
# Before you lower it, `drain` the last nodes. Afterwards `remove` them.
replicas: 3
# Holds charter.json, ca.pem, node.pem and node.key. Default: the release's name.
secret: ""

# Requested but not limited, since a node that is throttled looks frozen to its peers.
cpu: "4"
# Both requested and limited. A node sizes its heap and its identities by it.
memory: 16Gi
disk: 200Gi
# Default: the cluster's. It should give an SSD.
storageClass: ""
javaOptions: ""

# For an archive in S3: variables such as AWS_REGION, and a Secret whose keys become variables, such as AWS_SECRET_ACCESS_KEY.
env: {}
envSecret: ""
# In place of keys, an account that EKS Pod Identity knows.
serviceAccount: ""
# For an archive in a folder: a ReadWriteMany claim, which every node mounts at /archive.
archiveClaim: ""

# Nodes are spread evenly over at least this many zones. With 1, machines need no zone.
zones: 3
# The pod's label that tells a node its zone. Kubernetes sets this one from 1.35 on.
zoneLabel: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []

# For the Prometheus Operator.
monitoring:
  # A Secret whose key `token` may read all tenants. Naming it turns on scraping and the alerts.
  tokenSecret: ""
  # Those by which your Prometheus picks its monitors and rules.
  labels: {}

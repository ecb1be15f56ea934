# Each pod's disk is claimed in the zone that ledgerline.toml names for it, and a pod runs where its
# disk is. So the pods stay in two StatefulSets, whose updates take one at a time.
# Change the provisioner and the zones' names. Give every further pod its claim before you add it.
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: { name: ledgerline-eu-west-1a }
provisioner: ebs.csi.aws.com
volumeBindingMode: WaitForFirstConsumer
allowedTopologies:
  - matchLabelExpressions: [{ key: topology.kubernetes.io/zone, values: [eu-west-1a] }]
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: { name: ledgerline-eu-west-1b }
provisioner: ebs.csi.aws.com
volumeBindingMode: WaitForFirstConsumer
allowedTopologies:
  - matchLabelExpressions: [{ key: topology.kubernetes.io/zone, values: [eu-west-1b] }]
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: { name: ledgerline-eu-west-1c }
provisioner: ebs.csi.aws.com
volumeBindingMode: WaitForFirstConsumer
allowedTopologies:
  - matchLabelExpressions: [{ key: topology.kubernetes.io/zone, values: [eu-west-1c] }]
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-ledgerline-log-0 }
spec: { storageClassName: ledgerline-eu-west-1a, accessModes: [ReadWriteOnce], resources: { requests: { storage: 50Gi } } }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-ledgerline-log-1 }
spec: { storageClassName: ledgerline-eu-west-1b, accessModes: [ReadWriteOnce], resources: { requests: { storage: 50Gi } } }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-ledgerline-log-2 }
spec: { storageClassName: ledgerline-eu-west-1c, accessModes: [ReadWriteOnce], resources: { requests: { storage: 50Gi } } }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-ledgerline-0 }
spec: { storageClassName: ledgerline-eu-west-1a, accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-ledgerline-1 }
spec: { storageClassName: ledgerline-eu-west-1b, accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-ledgerline-2 }
spec: { storageClassName: ledgerline-eu-west-1b, accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: { name: data-ledgerline-3 }
spec: { storageClassName: ledgerline-eu-west-1c, accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }

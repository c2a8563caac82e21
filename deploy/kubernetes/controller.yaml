apiVersion: v1
kind: ServiceAccount
metadata:
  name: stonework-csi
  namespace: kube-system
---
# For the four sidecars. The driver itself never calls Kubernetes.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: stonework-csi
rules:
  - apiGroups: [""]
    resources: [persistentvolumes]
    verbs: [get, list, watch, create, patch, delete]
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    verbs: [get, list, watch, update]
  - apiGroups: [""]
    resources: [persistentvolumeclaims/status]
    verbs: [patch]
  - apiGroups: [""]
    resources: [nodes, pods]
    verbs: [get, list, watch]
  - apiGroups: [""]
    resources: [events]
    verbs: [list, watch, create, update, patch]
  - apiGroups: [storage.k8s.io]
    resources: [storageclasses, csinodes]
    verbs: [get, list, watch]
  - apiGroups: [storage.k8s.io]
    resources: [volumeattachments, volumeattachments/status]
    verbs: [get, list, watch, patch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshots, volumesnapshotclasses]
    verbs: [get, list, watch]
  - apiGroups: [snapshot.storage.k8s.io]
    resources: [volumesnapshotcontents, volumesnapshotcontents/status]
    verbs: [get, list, watch, update, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: stonework-csi
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: stonework-csi }
subjects:
  - { kind: ServiceAccount, name: stonework-csi, namespace: kube-system }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: stonework-csi-controller
  namespace: kube-system
spec:
  # The controller keeps the calls for one volume in order, so there must be only one.
  replicas: 1
  strategy: { type: Recreate }
  selector:
    matchLabels: { app: stonework-csi-controller }
  template:
    metadata:
      labels: { app: stonework-csi-controller }
    spec:
      serviceAccountName: stonework-csi
      priorityClassName: system-cluster-critical
      securityContext: { runAsNonRoot: true, runAsUser: 65532 }
      containers:
        - name: driver
          image: stonework-csi
          args:
            - controller
            - --socket=/csi/csi.sock
            - --ca-file=/etc/stonework-csi/ca.pem
            - --token-file=/etc/stonework-csi/token
          env:
            - name: STONEWORK_API
              valueFrom:
                secretKeyRef: { name: stonework-csi, key: api }
          volumeMounts:
            - { name: socket, mountPath: /csi }
            - { name: credentials, mountPath: /etc/stonework-csi, readOnly: true }
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v5.2.0
          args: [--csi-address=/csi/csi.sock, --timeout=60s]
          volumeMounts:
            - { name: socket, mountPath: /csi }
        - name: attacher
          image: registry.k8s.io/sig-storage/csi-attacher:v4.8.1
          args: [--csi-address=/csi/csi.sock, --timeout=60s]
          volumeMounts:
            - { name: socket, mountPath: /csi }
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v1.13.2
          args: [--csi-address=/csi/csi.sock, --timeout=60s]
          volumeMounts:
            - { name: socket, mountPath: /csi }
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.2.1
          args: [--csi-address=/csi/csi.sock, --timeout=60s]
          volumeMounts:
            - { name: socket, mountPath: /csi }
      volumes:
        - name: socket
          emptyDir: {}
        - name: credentials
          secret: { secretName: stonework-csi }

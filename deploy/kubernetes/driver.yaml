apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: csi.stonework
spec:
  attachRequired: true
  fsGroupPolicy: File
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata:
  name: stonework
provisioner: csi.stonework
allowVolumeExpansion: true
---
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshotClass
metadata:
  name: stonework
driver: csi.stonework
deletionPolicy: Delete

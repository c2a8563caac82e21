# Tells each kubelet of the node plugin, which is a service of the host: see stonework-csi-node.service.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: stonework-csi-registrar
  namespace: kube-system
spec:
  selector:
    matchLabels: { app: stonework-csi-registrar }
  template:
    metadata:
      labels: { app: stonework-csi-registrar }
    spec:
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      # A pod that tolerates a node's taint needs its volumes there too.
      tolerations:
        - operator: Exists
      containers:
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.13.0
          args:
            - --csi-address=/csi/csi.sock
            - --kubelet-registration-path=/var/lib/kubelet/plugins/csi.stonework/csi.sock
          volumeMounts:
            - { name: socket, mountPath: /csi }
            - { name: registration, mountPath: /registration }
      volumes:
        - name: socket
          hostPath: { path: /var/lib/kubelet/plugins/csi.stonework, type: Directory }
        - name: registration
          hostPath: { path: /var/lib/kubelet/plugins_registry, type: Directory }

apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [driver.yaml, controller.yaml, registrar.yaml]
images:
  - name: stonework-csi
    newName: registry.example.com/stonework-csi
    newTag: 0.4.0

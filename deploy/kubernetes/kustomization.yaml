apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
# Add sink.yaml to keep a PostgreSQL copy of the change feed's tables.
resources: [backup.yaml, init.yaml, log-servers.yaml, nodes.yaml, services.yaml, zones.yaml]
configMapGenerator:
  - name: ledgerline
    files: [backup.toml, ledgerline.toml]
    # A new layout needs no restart of the nodes that stay, so the name must not change with it.
    options: { disableNameSuffixHash: true }
images:
  - { name: ledgerline, newName: registry.example/ledgerline, newTag: 0.3.0 }

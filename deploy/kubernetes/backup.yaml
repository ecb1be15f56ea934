# Keeps the backup current that backup.toml names.
apiVersion: apps/v1
kind: Deployment
metadata: { name: ledgerline-backup }
spec:
  replicas: 2 # one works, and the other stands by
  selector:
    matchLabels: { app.kubernetes.io/name: ledgerline-backup }
  template:
    metadata:
      labels: { app.kubernetes.io/name: ledgerline-backup }
    spec:
      terminationGracePeriodSeconds: 15
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: ledgerline-backup }
      containers:
        - name: backup
          image: ledgerline
          args: [backup, follow, --config, /etc/ledgerline/ledgerline.toml, --to, /etc/ledgerline/backup.toml, --no-lease]
          env:
            - { name: LEDGERLINE_LOG_FORMAT, value: json }
          envFrom:
            - secretRef: { name: ledgerline-store, optional: true }
          resources:
            requests: { cpu: "1", memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/ledgerline }
            - { name: secrets, mountPath: /etc/ledgerline-secrets }
            - { name: scratch, mountPath: /tmp }
      volumes:
        - { name: config, configMap: { name: ledgerline } }
        - { name: secrets, secret: { secretName: ledgerline } }
        - { name: scratch, emptyDir: {} }

# Keeps a PostgreSQL copy of the tables under [change_feed]. Change the URL, and put PGPASSWORD into
# the secret `ledgerline-sink`.
apiVersion: apps/v1
kind: Deployment
metadata: { name: ledgerline-sink }
spec:
  replicas: 2 # one works, and the other stands by
  selector:
    matchLabels: { app.kubernetes.io/name: ledgerline-sink }
  template:
    metadata:
      labels: { app.kubernetes.io/name: ledgerline-sink }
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
            matchLabels: { app.kubernetes.io/name: ledgerline-sink }
      containers:
        - name: sink
          image: ledgerline
          args: [sink, postgres, --config, /etc/ledgerline/ledgerline.toml, --url, "postgresql://ledgerline@postgres.example/reports?sslmode=require"]
          env:
            - { name: LEDGERLINE_LOG_FORMAT, value: json }
          envFrom:
            - secretRef: { name: ledgerline-store, optional: true }
            - secretRef: { name: ledgerline-sink }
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

apiVersion: apps/v1
kind: StatefulSet
metadata: { name: ledgerline-log }
spec:
  serviceName: log
  replicas: 3 # as many as ledgerline.toml lists
  # After a majority has lost power, none is ready until all run, so they must start together.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: ledgerline-log }
  template:
    metadata:
      labels: { app.kubernetes.io/name: ledgerline-log }
    spec:
      # A server proves its disk whole by notes in the pod's /dev/shm, which outlives a container but not
      # the pod. So replace one pod at a time, while the others are ready.
      terminationGracePeriodSeconds: 15
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: ledgerline-log }
      containers:
        - name: log-server
          image: ledgerline
          args: [log-server, --config, /etc/ledgerline/ledgerline.toml, --name, $(POD_NAME), --listen, "[::]:7072"]
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: LEDGERLINE_LOG_FORMAT, value: json }
          envFrom:
            - secretRef: { name: ledgerline-store, optional: true }
          ports:
            - { name: http, containerPort: 7072 }
            - { name: log, containerPort: 7073 }
          # It is ready only while it counts in every lane that it should hold, so an update or a
          # drain waits for that. Its peers reach it before, by `publishNotReadyAddresses`.
          readinessProbe:
            httpGet: { path: /readyz, port: http, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 3
          livenessProbe:
            httpGet: { path: /healthz, port: http, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          # A CPU limit would add pauses, and those would cause elections.
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/ledgerline }
            - { name: secrets, mountPath: /etc/ledgerline-secrets }
            - { name: data, mountPath: /var/lib/ledgerline }
      volumes:
        - { name: config, configMap: { name: ledgerline } }
        - { name: secrets, secret: { secretName: ledgerline } }
  # These disks hold the only copies of the newest events. Give them a class with quick, honest
  # fsyncs, and never restore one from a snapshot.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 50Gi }
---
# With one log server down at a time, every lane keeps its majority. An evicted server's restart
# would pause the ledger while another is down, and this budget refuses that eviction.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: ledgerline-log }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: ledgerline-log }

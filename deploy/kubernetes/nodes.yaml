apiVersion: apps/v1
kind: StatefulSet
metadata: { name: ledgerline }
spec:
  serviceName: nodes
  replicas: 4 # as many as ledgerline.toml lists
  # No node is ready until every shard runs, so they must start together.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: ledgerline }
  template:
    metadata:
      labels: { app.kubernetes.io/name: ledgerline }
    spec:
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
                matchLabels: { app.kubernetes.io/name: ledgerline }
      containers:
        - name: node
          image: ledgerline
          args: [node, --config, /etc/ledgerline/ledgerline.toml, --name, $(POD_NAME), --listen, "[::]:7070", --kafka-listen, "[::]:9092"]
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: LEDGERLINE_LOG_FORMAT, value: json }
          envFrom:
            - secretRef: { name: ledgerline-store, optional: true }
          ports:
            - { name: http, containerPort: 7070 }
            - { name: mesh, containerPort: 7071 }
            - { name: kafka, containerPort: 9092 }
          readinessProbe:
            httpGet: { path: /readyz, port: http, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 3
          livenessProbe:
            httpGet: { path: /healthz, port: http, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          # A node uses half of its memory limit unless told otherwise. A CPU limit would add pauses.
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/ledgerline }
            - { name: secrets, mountPath: /etc/ledgerline-secrets }
            - { name: data, mountPath: /var/lib/ledgerline }
            - { name: scratch, mountPath: /tmp }
      volumes:
        - { name: config, configMap: { name: ledgerline } }
        - { name: secrets, secret: { secretName: ledgerline } }
        - { name: scratch, emptyDir: {} }
  # The disk is only a cache, but keeping it makes restarts quick.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
---
# With one node down at a time, every shard keeps a replica.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: ledgerline }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: ledgerline }

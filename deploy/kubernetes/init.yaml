# Creates the topics and an empty ledger, or checks those that exist. Until it has run, nodes restart
# and log servers wait. For starting tables, mount them and add `--from`.
# Without `--fix-topics`, the nodes hold a producer's transactions until Kafka fsyncs its log of them.
# Leave it out only if you may not change `__transaction_state`: see "Transactions" in docs/reference/outside-kafka.md.
apiVersion: batch/v1
kind: Job
metadata: { name: ledgerline-init }
spec:
  ttlSecondsAfterFinished: 600
  template:
    spec:
      restartPolicy: OnFailure
      securityContext:
        runAsNonRoot: true
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: init
          image: ledgerline
          args: [init, --fix-topics, --config, /etc/ledgerline/ledgerline.toml]
          envFrom:
            - secretRef: { name: ledgerline-store, optional: true }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/ledgerline }
            - { name: secrets, mountPath: /etc/ledgerline-secrets }
      volumes:
        - { name: config, configMap: { name: ledgerline } }
        - { name: secrets, secret: { secretName: ledgerline } }

# Gives each pod its name. A node becomes ready only after reaching its peers by theirs.
apiVersion: v1
kind: Service
metadata: { name: nodes }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: ledgerline }
  ports:
    - { name: http, port: 7070 }
    - { name: mesh, port: 7071 }
    - { name: kafka, port: 9092 }
---
# The same for the log servers.
apiVersion: v1
kind: Service
metadata: { name: log }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: ledgerline-log }
  ports:
    - { name: http, port: 7072 }
    - { name: log, port: 7073 }
---
# For clients: any ready node takes any event. Kafka clients only bootstrap here, and then use the pods' names.
apiVersion: v1
kind: Service
metadata: { name: ledgerline }
spec:
  selector: { app.kubernetes.io/name: ledgerline }
  ports:
    - { name: http, port: 7070 }
    - { name: kafka, port: 9092 }

# A trial cluster on one machine: one Kafka broker, three log servers, and two shards of two
# replicas. Nothing is encrypted, so ports are published on loopback only.
#
#   docker compose -f deploy/compose/compose.yaml up --build
#
# The console is then at http://127.0.0.1:7070, and Kafka at 127.0.0.1:9092.

x-node: &node
  image: ledgerline:trial
  restart: unless-stopped
  stop_grace_period: 15s
  depends_on:
    init: { condition: service_completed_successfully }
  volumes:
    - ./ledgerline.toml:/etc/ledgerline/ledgerline.toml:ro
    - store:/var/lib/ledgerline-store
    - nodes:/var/lib/ledgerline

x-log-server: &log-server
  <<: *node
  volumes:
    - ./ledgerline.toml:/etc/ledgerline/ledgerline.toml:ro
    - store:/var/lib/ledgerline-store
    - order-log:/var/lib/ledgerline
    # A container's own /dev/shm ends with it, and a server's notes must outlive a crash.
    - notes:/dev/shm

services:
  # One broker has no follower to forget and no other copy to erase, so it needs neither the mend nor
  # the guard of docs/how-to/patch-kafka.md. Add both before you add a broker.
  kafka:
    image: apache/kafka:4.2.2
    ports: ["127.0.0.1:9092:9092"]
    volumes: ["kafka:/var/lib/kafka/data"]
    environment:
      KAFKA_NODE_ID: "1"
      KAFKA_PROCESS_ROLES: broker,controller
      KAFKA_LOG_DIRS: /var/lib/kafka/data
      KAFKA_LISTENERS: HOST://:9092,INSIDE://:19092,CONTROLLER://:9093
      KAFKA_ADVERTISED_LISTENERS: HOST://127.0.0.1:9092,INSIDE://kafka:19092
      KAFKA_LISTENER_SECURITY_PROTOCOL_MAP: HOST:PLAINTEXT,INSIDE:PLAINTEXT,CONTROLLER:PLAINTEXT
      KAFKA_INTER_BROKER_LISTENER_NAME: INSIDE
      KAFKA_CONTROLLER_LISTENER_NAMES: CONTROLLER
      KAFKA_CONTROLLER_QUORUM_VOTERS: 1@localhost:9093
      KAFKA_OFFSETS_TOPIC_REPLICATION_FACTOR: "1"
      KAFKA_TRANSACTION_STATE_LOG_REPLICATION_FACTOR: "1"
      KAFKA_TRANSACTION_STATE_LOG_MIN_ISR: "1"
    healthcheck:
      test: /opt/kafka/bin/kafka-topics.sh --bootstrap-server kafka:19092 --list
      interval: 10s
      retries: 12

  init:
    image: ledgerline:trial
    build: { context: ../.., dockerfile: deploy/Dockerfile }
    command: init --fix-topics --config /etc/ledgerline/ledgerline.toml --from /tables
    depends_on:
      kafka: { condition: service_healthy }
    volumes:
      - ./ledgerline.toml:/etc/ledgerline/ledgerline.toml:ro
      - ../../examples/tallyway/vectors/genesis:/tables:ro
      - store:/var/lib/ledgerline-store

  log-0:
    <<: *log-server
    command: log-server --config /etc/ledgerline/ledgerline.toml --name log-0 --listen 0.0.0.0:7072
  log-1:
    <<: *log-server
    command: log-server --config /etc/ledgerline/ledgerline.toml --name log-1 --listen 0.0.0.0:7072
  log-2:
    <<: *log-server
    command: log-server --config /etc/ledgerline/ledgerline.toml --name log-2 --listen 0.0.0.0:7072

  node-0-0:
    <<: *node
    command: node --config /etc/ledgerline/ledgerline.toml --name node-0-0 --listen 0.0.0.0:7070
    ports: ["127.0.0.1:7070:7070"]
  node-0-1:
    <<: *node
    command: node --config /etc/ledgerline/ledgerline.toml --name node-0-1 --listen 0.0.0.0:7070
  node-1-0:
    <<: *node
    command: node --config /etc/ledgerline/ledgerline.toml --name node-1-0 --listen 0.0.0.0:7070
  node-1-1:
    <<: *node
    command: node --config /etc/ledgerline/ledgerline.toml --name node-1-1 --listen 0.0.0.0:7070

volumes:
  notes:
    driver_opts: { type: tmpfs, device: tmpfs, o: "size=16m,mode=1777" }
  kafka:
  nodes:
  order-log:
  store:

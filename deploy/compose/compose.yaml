# A trial cluster on one machine: three log servers, two shards of two replicas, and a backup.
# Nothing is encrypted, so ports are published on loopback only.
#
#   docker compose -f deploy/compose/compose.yaml up --build
#
# The console is then at http://127.0.0.1:7070, and Kafka clients connect to 127.0.0.1:9092.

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
  init:
    image: ledgerline:trial
    build: { context: ../.., dockerfile: deploy/Dockerfile }
    command: init --config /etc/ledgerline/ledgerline.toml --from /tables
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
    command: node --config /etc/ledgerline/ledgerline.toml --name node-0-0 --listen 0.0.0.0:7070 --kafka-listen 0.0.0.0:9092
    ports: ["127.0.0.1:7070:7070", "127.0.0.1:9092:9092"]
  node-0-1:
    <<: *node
    command: node --config /etc/ledgerline/ledgerline.toml --name node-0-1 --listen 0.0.0.0:7070 --kafka-listen 0.0.0.0:9093
    ports: ["127.0.0.1:9093:9093"]
  node-1-0:
    <<: *node
    command: node --config /etc/ledgerline/ledgerline.toml --name node-1-0 --listen 0.0.0.0:7070 --kafka-listen 0.0.0.0:9094
    ports: ["127.0.0.1:9094:9094"]
  node-1-1:
    <<: *node
    command: node --config /etc/ledgerline/ledgerline.toml --name node-1-1 --listen 0.0.0.0:7070 --kafka-listen 0.0.0.0:9095
    ports: ["127.0.0.1:9095:9095"]

  backup:
    <<: *node
    command: backup follow --config /etc/ledgerline/ledgerline.toml --to /var/lib/ledgerline/backup --keep 1d --no-lease
    volumes:
      - ./ledgerline.toml:/etc/ledgerline/ledgerline.toml:ro
      - store:/var/lib/ledgerline-store
      - backup:/var/lib/ledgerline

volumes:
  notes:
    driver_opts: { type: tmpfs, device: tmpfs, o: "size=16m,mode=1777" }
  backup:
  nodes:
  order-log:
  store:

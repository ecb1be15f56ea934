# Scrapes a secured cluster. For an open one, remove `scheme`, `tls_config` and `authorization`.
global:
  scrape_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: ledgerline
    scheme: https
    tls_config: { ca_file: /etc/prometheus/ledgerline-ca.pem }
    authorization: { credentials_file: /etc/prometheus/ledgerline-metrics.token }
    static_configs:
      - targets: ["node-0-0.example:7070", "node-0-1.example:7070", "node-1-0.example:7070", "node-1-1.example:7070"]
      - targets: ["log-0.example:7072", "log-1.example:7072", "log-2.example:7072"]
        labels: { role: log } # by which the rules tell log servers from nodes
    # The zones of ledgerline.toml.
    relabel_configs:
      - { source_labels: [__address__], regex: '(log-0|node-0-0)\..*', target_label: zone, replacement: eu-west-1a }
      - { source_labels: [__address__], regex: '(log-1|node-0-1|node-1-0)\..*', target_label: zone, replacement: eu-west-1b }
      - { source_labels: [__address__], regex: '(log-2|node-1-1)\..*', target_label: zone, replacement: eu-west-1c }

  # For consumers' lag, run kafka_exporter as a Kafka client of the nodes, with the `read` token:
  #
  #- job_name: ledgerline-consumers
  #  static_configs:
  #    - targets: ["kafka-exporter.example:9308"]

# Build this with scripts/docs.sh.
site_name: Ledgerline
site_description: Serializable multi-key transactions over parallel event streams
site_dir: target/site
strict: true
hooks: [scripts/docs/source_links.py]

theme:
  name: material
  font: false  # The site loads nothing from other hosts.
  features: [content.code.copy, navigation.footer, navigation.sections, navigation.tabs, search.highlight]
  palette:
    - { media: "(prefers-color-scheme: light)", scheme: default, primary: teal }
    - { media: "(prefers-color-scheme: dark)", scheme: slate, primary: teal }

validation: { omitted_files: warn, absolute_links: warn, unrecognized_links: warn, anchors: warn }

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - toc: { permalink: true }

nav:
  - Home: index.md
  - Tutorials:
      - tutorials/first-ledger.md
      - tutorials/local-cluster.md
      - tutorials/first-application.md
  - How-to guides:
      - how-to/install.md
      - Build an application:
          - how-to/sql.md
          - how-to/transfers.md
          - how-to/holds.md
          - how-to/statements.md
          - how-to/look-ups.md
          - how-to/indexes.md
          - how-to/outputs.md
      - Connect other systems:
          - how-to/native-topics.md
          - how-to/post-events.md
          - how-to/outside-kafka.md
          - how-to/patch-kafka.md
          - how-to/schemas.md
          - how-to/warehouse.md
          - how-to/load-and-export.md
      - Operate:
          - how-to/deploy-cluster.md
          - how-to/sizing.md
          - how-to/zones.md
          - how-to/security.md
          - how-to/monitor.md
          - how-to/backup.md
          - how-to/resize.md
          - how-to/deploy-application.md
          - how-to/upgrade.md
      - Recover:
          - how-to/failover.md
          - how-to/poison-events.md
          - how-to/disagreements.md
          - how-to/recover-order-log.md
          - how-to/repair-storage.md
          - how-to/repair-kafka.md
          - how-to/start-over.md
  - Concepts:
      - concepts/how-it-works.md
      - concepts/ways-in.md
      - concepts/guarantees.md
      - concepts/applications.md
      - concepts/time.md
      - concepts/order-log.md
      - concepts/storage.md
      - concepts/reconfiguration.md
      - concepts/stability.md
  - Reference:
      - reference/glossary.md
      - reference/known-issues.md
      - reference/benchmarks.md
      - reference/limits.md
      - Interfaces:
          - reference/sql.md
          - reference/commands.md
          - reference/configuration.md
          - reference/settings.md
          - reference/http.md
          - reference/kafka-protocol.md
          - reference/proxy.md
      - Data:
          - reference/results.md
          - reference/columns.md
          - reference/table-files.md
          - reference/change-feed.md
          - reference/schemas.md
      - Operations:
          - reference/status.md
          - reference/metrics.md
          - reference/runbooks.md
          - reference/outside-kafka.md
          - reference/files.md

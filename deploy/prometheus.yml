# A Prometheus configuration for zledger. Relative paths start at this file's directory.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # The rules expect this job name. Add no `region` or `replica` label: each series has both.
  - job_name: zledger
    scheme: https
    # The monitor reads only the status and the metrics. Before protocol version 4, use the auditor.
    tls_config:
      ca_file: ca.pem
      cert_file: credentials/monitor.pem
      key_file: credentials/monitor.key
    # Each replica's API address, as [{"targets": ["HOST:PORT", ...]}].
    file_sd_configs:
      - files: [targets.json]

  # The node exporters whose textfile collectors have the metrics of `zledger backup follow`.
  - job_name: zledger-backup
    file_sd_configs:
      - files: [backup-targets.json]

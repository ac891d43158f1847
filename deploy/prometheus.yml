# A Prometheus configuration for zledger. Relative paths start at this file's directory.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # The rules expect this job name. Add no `region` or `replica` label: each series has both.
  - job_name: zledger
    scheme: https
    # Any role can read the metrics. The auditor's can write nothing.
    tls_config:
      ca_file: ca.pem
      cert_file: credentials/auditor.pem
      key_file: credentials/auditor.key
    # Each replica's API address, as [{"targets": ["HOST:PORT", ...]}].
    file_sd_configs:
      - files: [targets.json]

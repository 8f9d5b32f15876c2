# Prometheus for one Rootbook cluster. `rootbook monitor --print rules` gives the rule file.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - rootbook.rules.yml

scrape_configs:
  # The cluster as a whole: who is down, halted or behind.
  - job_name: rootbook-cluster
    static_configs:
      - targets: ["127.0.0.1:9464"]

  # Each node's own metrics. The monitor lists them from the roster, as it changes.
  - job_name: rootbook-nodes
    http_sd_configs:
      - url: http://127.0.0.1:9464/targets
        refresh_interval: 15s

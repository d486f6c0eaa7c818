# prometheus --config.file=deploy/monitoring/prometheus.yml
#
# The jobs run with DRIFTSUM_METRICS_PORT=9460. List your hosts below, or discover them as you do others.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # Every host that may run a job, spares too. A scrape sends no message between hosts.
  - job_name: driftsum
    static_configs:
      - targets: ["node0:9460", "node1:9460", "node2:9460", "node3:9460"]

  # Two hosts of each job, so that one may die. Each scrape asks all of the job's hosts.
  - job_name: driftsum-job
    metrics_path: /metrics/job
    static_configs:
      - targets: ["node0:9460", "node1:9460"]
    # Keep only what no host knows alone. The rest would be there twice.
    metric_relabel_configs:
      - source_labels: [__name__]
        regex: driftsum_(host_down|host_silent|rank_late_seconds|rank_late_ratio)
        action: keep

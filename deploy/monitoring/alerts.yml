# Alerts for the scrapes of prometheus.yml. The limits suit steps of a few seconds.
# After a change: promtool test rules deploy/monitoring/alerts.test.yml
groups:
  - name: driftsum
    rules:
      # Somebody must act now: the job is not training.
      - alert: DriftsumJobStalled
        expr: max by (job_name) (rate(driftsum_lost_seconds_total{cause="stalled"}[2m])) > 0.9
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job_name }} lacks more ranks than max_missing allows. Bring them back."
      - alert: DriftsumStepStuck
        expr: max by (job_name, group) (driftsum_step_waited_seconds) > 300
        labels: {severity: critical}
        annotations:
          summary: "A step of {{ $labels.group }} in {{ $labels.job_name }} is stuck. `driftsum status` says on what."

      # The job trains, with less than it should have.
      - alert: DriftsumHostDown
        expr: max by (job_name, host, name, address) (driftsum_host_down)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Host {{ $labels.host }} ({{ $labels.name }}, {{ $labels.address }}) of {{ $labels.job_name }} is down."
      - alert: DriftsumReplicasAbsent
        expr: max by (job_name) (driftsum_replicas - driftsum_replicas_present) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} lacks {{ $value }} of its replicas."
      - alert: DriftsumRanksMissing
        expr: max by (job_name) (driftsum_missing_ranks unless driftsum_replicas) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} lacks {{ $value }} of its ranks."
      - alert: DriftsumLosingTime
        expr: max by (job_name) (sum without (cause) (increase(driftsum_lost_seconds_total[1h]))) > 180
        labels: {severity: warning}
        annotations:
          summary: "Faults have cost {{ $labels.job_name }} over 5% of the last hour."
      - alert: DriftsumKeepsAborting
        expr: max by (job_name) (increase(driftsum_aborts_total[15m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} keeps throwing iterations away."
      - alert: DriftsumJobRestarted
        expr: max by (job_name) (increase(driftsum_job_restarts_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job_name }} was started again, and lost the work since its last checkpoint."
      - alert: DriftsumRankLate
        expr: max by (job_name, rank) (driftsum_rank_late_seconds > 1 and driftsum_rank_late_ratio > 0.5)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Rank {{ $labels.rank }} of {{ $labels.job_name }} is over a second late for most steps."

      # The job goes round these, but somebody should go to the rack.
      - alert: DriftsumNicSlow
        expr: (driftsum_nic_slow_for_seconds > 60) * on (job_name, instance, rail) group_left (mac, pci) driftsum_nic_info
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.nic }} of {{ $labels.name }} is slow (MAC {{ $labels.mac }}, PCI {{ $labels.pci }})."
      - alert: DriftsumNicFlapping
        expr: increase(driftsum_nic_slow_spells_total[1h]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.nic }} of {{ $labels.name }} keeps slowing down and recovering."
      - alert: DriftsumNicUnused
        expr: driftsum_nic_in_use == 0 and on (job_name, nic) driftsum_nic_in_use == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.nic }} of {{ $labels.name }} reaches no other host, though it works on others."
      - alert: DriftsumPathSlow
        expr: max by (job_name, host, peer, state) (driftsum_path_slow_for_seconds) > 60
        labels: {severity: warning}
        annotations:
          summary: "The path from host {{ $labels.host }} to {{ $labels.peer }} of {{ $labels.job_name }} is {{ $labels.state }}."

      # A job that dies takes all other alerts with it. From here, one that has finished looks the same.
      - alert: DriftsumJobGone
        expr: max by (job_name) (max_over_time(driftsum_epoch[30m])) unless max by (job_name) (driftsum_epoch)
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.job_name }} has finished or died."

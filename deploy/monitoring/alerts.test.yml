# promtool test rules deploy/monitoring/alerts.test.yml
# Each alert is silent before its limit, and fires once for a fault however many hosts report it.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a job stalls, and goes on
    interval: 1m
    input_series:
      - series: driftsum_lost_seconds_total{job_name="llama", instance="a", cause="stalled"}
        values: 0x4 60+60x9 600x70
      - series: driftsum_lost_seconds_total{job_name="llama", instance="b", cause="stalled"}
        values: 0x4 60+60x9 600x70
      - series: driftsum_step_waited_seconds{job_name="llama", instance="a", group="world"}
        values: 2x4 60+60x9 2x70
      - series: driftsum_step_waited_seconds{job_name="llama", instance="b", group="world"}
        values: 2x4 60+60x9 2x70
    alert_rule_test:
      - {alertname: DriftsumJobStalled, eval_time: 7m, exp_alerts: []}
      - {alertname: DriftsumJobStalled, eval_time: 17m, exp_alerts: []}
      - alertname: DriftsumJobStalled
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, job_name: "llama"}
            exp_annotations:
              summary: "llama lacks more ranks than max_missing allows. Bring them back."
      - {alertname: DriftsumStepStuck, eval_time: 9m, exp_alerts: []}
      - {alertname: DriftsumStepStuck, eval_time: 15m, exp_alerts: []}
      - alertname: DriftsumStepStuck
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, job_name: "llama", group: "world"}
            exp_annotations:
              summary: "A step of world in llama is stuck. `driftsum status` says on what."
      - {alertname: DriftsumLosingTime, eval_time: 6m, exp_alerts: []}
      - {alertname: DriftsumLosingTime, eval_time: 80m, exp_alerts: []}
      - alertname: DriftsumLosingTime
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama"}
            exp_annotations:
              summary: "Faults have cost llama over 5% of the last hour."

  - name: two hosts that each lose 3% have lost the same 3%
    interval: 1m
    input_series:
      - series: driftsum_lost_seconds_total{job_name="llama", instance="a", cause="absent"}
        values: 0+1.8x70
      - series: driftsum_lost_seconds_total{job_name="llama", instance="b", cause="absent"}
        values: 0+1.8x70
    alert_rule_test:
      - {alertname: DriftsumLosingTime, eval_time: 70m, exp_alerts: []}
      - {alertname: DriftsumJobStalled, eval_time: 70m, exp_alerts: []}

  - name: a host dies, and its replica stays away
    interval: 1m
    input_series:
      - series: driftsum_host_down{job_name="llama", instance="a", host="3", name="node3", address="10.0.0.4"}
        values: _ 1x15
      - series: driftsum_host_down{job_name="llama", instance="b", host="3", name="node3", address="10.0.0.4"}
        values: _ 1x15
      - series: driftsum_replicas{job_name="llama", instance="a"}
        values: 8x15
      - series: driftsum_replicas_present{job_name="llama", instance="a"}
        values: 8 7x14
      - series: driftsum_missing_ranks{job_name="llama", instance="a"}
        values: 0 8x14
    alert_rule_test:
      - {alertname: DriftsumHostDown, eval_time: 2m, exp_alerts: []}
      - alertname: DriftsumHostDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama", host: "3", name: "node3", address: "10.0.0.4"}
            exp_annotations:
              summary: "Host 3 (node3, 10.0.0.4) of llama is down."
      - {alertname: DriftsumReplicasAbsent, eval_time: 10m, exp_alerts: []}
      - alertname: DriftsumReplicasAbsent
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama"}
            exp_annotations:
              summary: "llama lacks 1 of its replicas."
      - {alertname: DriftsumRanksMissing, eval_time: 11m, exp_alerts: []}

  - name: a plain job lacks ranks, and one rank is often late
    interval: 1m
    input_series:
      - series: driftsum_missing_ranks{job_name="llama", instance="a"}
        values: 0 8x14
      - series: driftsum_rank_late_seconds{job_name="llama", instance="a", rank="41"}
        values: 2x15
      - series: driftsum_rank_late_ratio{job_name="llama", instance="a", rank="41"}
        values: 0.75x15
      - series: driftsum_rank_late_seconds{job_name="llama", instance="a", rank="7"}
        values: 2x15
      - series: driftsum_rank_late_ratio{job_name="llama", instance="a", rank="7"}
        values: 0.25x15
    alert_rule_test:
      - {alertname: DriftsumRanksMissing, eval_time: 10m, exp_alerts: []}
      - alertname: DriftsumRanksMissing
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama"}
            exp_annotations:
              summary: "llama lacks 8 of its ranks."
      - {alertname: DriftsumRankLate, eval_time: 9m, exp_alerts: []}
      - alertname: DriftsumRankLate
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama", rank: "41"}
            exp_annotations:
              summary: "Rank 41 of llama is over a second late for most steps."

  - name: a job keeps aborting, is started again, and ends
    interval: 1m
    input_series:
      - series: driftsum_aborts_total{job_name="llama", instance="a"}
        values: 0+2x10 0x20
      - series: driftsum_job_restarts_total{job_name="llama", instance="a"}
        values: 0x10 1x20
      - series: driftsum_epoch{job_name="llama", instance="a"}
        values: 0+2x10 0x20 stale
    alert_rule_test:
      - {alertname: DriftsumKeepsAborting, eval_time: 3m, exp_alerts: []}
      - {alertname: DriftsumKeepsAborting, eval_time: 30m, exp_alerts: []}
      - alertname: DriftsumKeepsAborting
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama"}
            exp_annotations:
              summary: "llama keeps throwing iterations away."
      - {alertname: DriftsumJobRestarted, eval_time: 10m, exp_alerts: []}
      - {alertname: DriftsumJobRestarted, eval_time: 30m, exp_alerts: []}
      - alertname: DriftsumJobRestarted
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama"}
            exp_annotations:
              summary: "llama was started again, and lost the work since its last checkpoint."
      - {alertname: DriftsumJobGone, eval_time: 35m, exp_alerts: []}
      - {alertname: DriftsumJobGone, eval_time: 70m, exp_alerts: []}
      - alertname: DriftsumJobGone
        eval_time: 38m
        exp_alerts:
          - exp_labels: {severity: info, job_name: "llama"}
            exp_annotations:
              summary: "llama has finished or died."

  - name: a NIC is slow, again and again
    interval: 1m
    input_series:
      - series: driftsum_nic_slow_for_seconds{job_name="llama", instance="a", host="5", name="node5", rail="2", nic="eth2"}
        values: _ 30 90 stale
      - series: driftsum_nic_info{job_name="llama", instance="a", host="5", name="node5", rail="2", nic="eth2", mac="0c:42:a1:00:00:01", pci="0000:3b:00.1"}
        values: 1x10
      - series: driftsum_nic_info{job_name="llama", instance="a", host="5", name="node5", rail="3", nic="eth3"}
        values: 1x10
      - series: driftsum_nic_slow_spells_total{job_name="llama", instance="a", host="5", name="node5", rail="2", nic="eth2"}
        values: 0 1 1 1 1 2 3 4 5
    alert_rule_test:
      - {alertname: DriftsumNicSlow, eval_time: 1m, exp_alerts: []}
      - {alertname: DriftsumNicSlow, eval_time: 3m, exp_alerts: []}
      - alertname: DriftsumNicSlow
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama", instance: "a", host: "5", name: "node5", rail: "2", nic: "eth2", mac: "0c:42:a1:00:00:01", pci: "0000:3b:00.1"}
            exp_annotations:
              summary: "eth2 of node5 is slow (MAC 0c:42:a1:00:00:01, PCI 0000:3b:00.1)."
      - {alertname: DriftsumNicFlapping, eval_time: 5m, exp_alerts: []}
      - alertname: DriftsumNicFlapping
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama", instance: "a", host: "5", name: "node5", rail: "2", nic: "eth2"}
            exp_annotations:
              summary: "eth2 of node5 keeps slowing down and recovering."

  - name: a NIC that no host uses is not broken
    interval: 1m
    input_series:
      - series: driftsum_nic_in_use{job_name="llama", instance="a", host="5", name="node5", rail="2", nic="eth2"}
        values: 0x10
      - series: driftsum_nic_in_use{job_name="llama", instance="b", nic="eth2"}
        values: 1x10
      - series: driftsum_nic_in_use{job_name="llama", instance="a", nic="eth9"}
        values: 0x10
      - series: driftsum_nic_in_use{job_name="llama", instance="b", nic="eth9"}
        values: 0x10
    alert_rule_test:
      - {alertname: DriftsumNicUnused, eval_time: 9m, exp_alerts: []}
      - alertname: DriftsumNicUnused
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama", instance: "a", host: "5", name: "node5", rail: "2", nic: "eth2"}
            exp_annotations:
              summary: "eth2 of node5 reaches no other host, though it works on others."

  - name: a path is dead
    interval: 1m
    input_series:
      - series: driftsum_path_slow_for_seconds{job_name="llama", instance="a", host="1", peer="2", state="dead"}
        values: _ 30+60x5
      - series: driftsum_path_slow_for_seconds{job_name="llama", instance="b", host="1", peer="2", state="dead"}
        values: _ 30+60x5
    alert_rule_test:
      - {alertname: DriftsumPathSlow, eval_time: 1m, exp_alerts: []}
      - alertname: DriftsumPathSlow
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, job_name: "llama", host: "1", peer: "2", state: "dead"}
            exp_annotations:
              summary: "The path from host 1 to 2 of llama is dead."

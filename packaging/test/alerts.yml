# Run by `promtool test rules`.
rule_files: [../alerts.yml]
evaluation_interval: 15s
tests:
  - name: a controller that has halted is named at once
    interval: 1m
    input_series:
      - {series: 'palisade_is_leader{instance="a"}', values: 1x2}
      - {series: 'palisade_halted{instance="a"}', values: 0x2}
      - {series: 'palisade_halted{instance="b"}', values: 0 1 1}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="PalisadeControllerHalted", instance="b"}', value: 1}]
  - name: a follower that is cut off is blamed, and the fleet is not
    interval: 1m
    input_series:
      - {series: 'palisade_is_leader{instance="a"}', values: 1x20}
      - {series: 'palisade_is_leader{instance="b"}', values: 0x20}
      - {series: 'palisade_commit_wait_seconds{instance="a"}', values: 0x20}
      - {series: 'palisade_commit_wait_seconds{instance="b"}', values: 0+60x20}
      - {series: 'palisade_witnesses_answer{instance="a"}', values: 1x20}
      - {series: 'palisade_witnesses_answer{instance="b"}', values: 0x20}
      - {series: 'palisade_oldest_rollout_seconds{instance="a"}', values: 0x20}
      - {series: 'palisade_oldest_rollout_seconds{instance="b"}', values: 0+60x20}
      - {series: 'palisade_hosts{instance="a", lease="quiet"}', values: 0x20}
      - {series: 'palisade_hosts{instance="b", lease="quiet"}', values: 5x20}
      - {series: 'palisade_hosts_cloned{instance="b"}', values: 1x20}
      - {series: 'palisade_vms_at_flow_limit{instance="b"}', values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 15m
        exp_samples: [{labels: '{alertname="PalisadeControllerStuck"}', value: 1}]
  - name: a follower that catches up from an empty disk raises nothing
    interval: 1m
    input_series:
      - {series: 'palisade_is_leader{instance="a"}', values: 1x20}
      - {series: 'palisade_term{instance="a"}', values: 40x20}
      - {series: 'palisade_term{instance="b"}', values: 0x9 40x10}
      - {series: 'palisade_hosts{instance="a", lease="held"}', values: 5x20}
      - {series: 'palisade_fences_total{instance="a"}', values: 30x20}
      - {series: 'palisade_fences_total{instance="b"}', values: 0x9 30x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
  - name: what the leader sees is raised
    interval: 1m
    input_series:
      - {series: 'palisade_is_leader{instance="a"}', values: 1x20}
      - {series: 'palisade_term{instance="a"}', values: 0+1x20}
      - {series: 'palisade_commit_wait_seconds{instance="a"}', values: 0+60x20}
      - {series: 'palisade_witnesses_answer{instance="a"}', values: 0x20}
      - {series: 'palisade_oldest_rollout_seconds{instance="a"}', values: 0+60x20}
      - {series: 'palisade_hosts{instance="a", lease="quiet"}', values: 5x20}
      - {series: 'palisade_fences_total{instance="a"}', values: 0+5x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="PalisadeWritesStuck"}', value: 1}
          - {labels: '{alertname="PalisadeFrequentElections"}', value: 1}
          - {labels: '{alertname="PalisadeWitnessesSilent"}', value: 1}
          - {labels: '{alertname="PalisadeRolloutStuck"}', value: 1}
          - {labels: '{alertname="PalisadeHostsWithoutLease"}', value: 1}
          - {labels: '{alertname="PalisadeRepeatedFencing"}', value: 1}
  - name: a leader that wakes from a freeze, and has yet to hear of its successor
    interval: 1m
    input_series:
      - {series: 'palisade_is_leader{instance="a"}', values: 1x5}
      - {series: 'palisade_term{instance="a"}', values: 3x5}
      - {series: 'palisade_oldest_rollout_seconds{instance="a"}', values: 50x5}
      - {series: 'palisade_is_leader{instance="b"}', values: 1x5}
      - {series: 'palisade_term{instance="b"}', values: 4x5}
      - {series: 'palisade_oldest_rollout_seconds{instance="b"}', values: 0x5}
    promql_expr_test:
      - expr: ALERTS{alertname="PalisadeRolloutStuck"}
        eval_time: 3m
        exp_samples: []
  - name: a slow host, a vital zone and new failures of VMs are raised, and an old crash is not
    interval: 1m
    input_series:
      - {series: 'palisade_is_leader{instance="a"}', values: 1x90}
      - {series: 'palisade_slow_host_delay_seconds{instance="a", host="h7", zone="east"}', values: 0.4x20}
      - {series: 'palisade_slow_host_tenants{instance="a", host="h7", zone="east"}', values: 12x20}
      - {series: 'palisade_zone_vital{instance="a", seats="voters", zone="east"}', values: 1x20}
      - {series: 'palisade_zone_vital{instance="a", seats="witnesses"}', values: 0x90}
      - {series: 'palisade_vms_failed{instance="a"}', values: 1x20 0x69}
      - {series: 'palisade_vms_crashed{instance="a"}', values: 3x5 4x84}
    alert_rule_test:
      - alertname: PalisadeHostSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, host: h7, zone: east}
            exp_annotations:
              summary: "Host h7 is slow: changes of the tenants on it (12) wait about 400ms. Check its load and its network, or drain it."
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="PalisadeHostSlow"}', value: 1}
          - {labels: '{alertname="PalisadeZoneVital"}', value: 1}
          - {labels: '{alertname="PalisadeVMsFailed"}', value: 1}
          - {labels: '{alertname="PalisadeVMsCrashed"}', value: 1}
      - {expr: ALERTS, eval_time: 80m, exp_samples: []}
  - name: only the controller that cannot keep usage is raised, and only until it can
    interval: 1m
    input_series:
      - {series: 'palisade_usage_failing{instance="a"}', values: 0x10}
      - {series: 'palisade_usage_failing{instance="b"}', values: 1x4 0x5}
    alert_rule_test:
      - alertname: PalisadeUsageFailing
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations:
              summary: "Controller b cannot record usage, or keep its copy of it. `palisade status` says why."
      - {alertname: PalisadeUsageFailing, eval_time: 8m, exp_alerts: []}
  - name: the API's certificate is raised by the leader's word, until it is replaced
    interval: 1m
    input_series:
      - {series: 'palisade_is_leader{instance="a"}', values: 1x20}
      - {series: 'palisade_api_certificate_ending{instance="a"}', values: 1x9 0x10}
      - {series: 'palisade_api_certificate_ending{instance="b"}', values: 1x20}
    alert_rule_test:
      - alertname: PalisadeAPICertificateEnding
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The API's certificate has expired, or soon will. Give a new one to `palisade api-certificate set`."
      - {alertname: PalisadeAPICertificateEnding, eval_time: 15m, exp_alerts: []}
  - name: failed sign-ins are raised until one succeeds
    interval: 1m
    input_series:
      - {series: 'palisade_sign_ins_total{instance="a", outcome="failed"}', values: 0+1x20}
      - {series: 'palisade_sign_ins_total{instance="b", outcome="admitted"}', values: 0x12 1x8}
    alert_rule_test:
      - alertname: PalisadeSignInsFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Sign-ins fail, and none succeeds. The controllers' logs say whether a provider does not answer."
      - {alertname: PalisadeSignInsFailing, eval_time: 15m, exp_alerts: []}
  - name: late and failing schedules are raised together, as the leader counts them
    interval: 1m
    input_series:
      - {series: 'palisade_is_leader{instance="a"}', values: 1x10}
      - {series: 'palisade_is_leader{instance="b"}', values: 0x10}
      - {series: 'palisade_snapshot_schedules{instance="a", state="on_time"}', values: 90x10}
      - {series: 'palisade_snapshot_schedules{instance="a", state="late"}', values: 1x10}
      - {series: 'palisade_snapshot_schedules{instance="a", state="failing"}', values: 2x10}
      - {series: 'palisade_snapshot_schedules{instance="b", state="late"}', values: 50x10}
    alert_rule_test:
      - alertname: PalisadeSnapshotsLate
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "VMs whose scheduled snapshots are failing or late: 3. `palisade status` names them, and says why."

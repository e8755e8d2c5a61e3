# Prometheus alert rules. Scrape /metrics on every controller, under the job name "palisade".
# What concerns the fleet is taken from the leader: a follower that is cut off, or catching up, knows it as it once was.
groups:
  - name: palisade
    rules:
      - alert: PalisadeControllerDown
        expr: up{job="palisade"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} cannot be scraped."
      - alert: PalisadeNoLeader
        expr: absent(palisade_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No controller leads. Traffic flows on the last policy, but nothing can be changed or revoked."
      - alert: PalisadeWritesStuck
        expr: min(palisade_commit_wait_seconds) > 30 and on () max(palisade_is_leader) == 1
        labels: {severity: critical}
        annotations:
          summary: "A controller leads, but no write commits, so nothing can be changed or revoked. `palisade status` names the disks at fault."
      - alert: PalisadeControllerStuck
        expr: palisade_commit_wait_seconds > 120 and on () min(palisade_commit_wait_seconds) < 30
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} does not follow the log. Look at its disk and its network, and restart no other meanwhile."
      - alert: PalisadeControllerHalted
        expr: palisade_halted == 1
        labels: {severity: critical}
        annotations:
          summary: "Controller {{ $labels.instance }} has halted, since its state is not the cluster's. Restart no other controller, and read `palisade status`."
      - alert: PalisadeFrequentElections
        expr: delta(max(palisade_term)[15m:]) > 5
        labels: {severity: warning}
        annotations:
          summary: "The controllers keep electing leaders. Look at their disks and their network."
      - alert: PalisadeRolloutStuck
        # A leader that wakes from a freeze has aged changes that its successor confirmed.
        expr: >-
          max(palisade_oldest_rollout_seconds and on (instance) palisade_is_leader == 1
            unless on (instance) palisade_term < scalar(max(palisade_term and on (instance) palisade_is_leader == 1))) > 45
        labels: {severity: critical}
        annotations:
          summary: "A change has waited longer than any dead host's lease. `palisade status` names what holds it up."
      - alert: PalisadeSlowEnforcement
        expr: histogram_quantile(0.99, sum by (le) (rate(palisade_time_to_enforced_seconds_bucket[5m]))) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of time to enforced is {{ $value | humanizeDuration }}."
      - alert: PalisadeHostsWithoutLease
        expr: max(palisade_hosts{lease=~"none|fenced|quiet|unknown"} and on (instance) palisade_is_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some hosts are silent or hold no lease. `palisade status` names them."
      - alert: PalisadeRepeatedFencing
        expr: max(increase(palisade_fences_total[15m]) and on (instance) palisade_is_leader == 1) > 10 + 0.05 * max(sum by (instance) (palisade_hosts))
        labels: {severity: warning}
        annotations:
          summary: "Many hosts have been fenced. Suspect the network, and firewalls that drop UDP or IP fragments."
      - alert: PalisadeWitnessesSilent
        expr: min(palisade_witnesses_answer and on (instance) palisade_is_leader == 1) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Too few witnesses answer, so a dead host would hold up its tenants' changes without end."
      - alert: PalisadeClonedHost
        expr: max(palisade_hosts_cloned and on (instance) palisade_is_leader == 1) > 0
        labels: {severity: critical}
        annotations:
          summary: "Two machines use one host's identity. Revoke it, and enrol each machine afresh."
      - alert: PalisadeAddressesLow
        expr: max(palisade_addresses{state="free"} and on (instance) palisade_is_leader == 1) < 0.05 * max(sum by (instance) (palisade_addresses))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Under 5% of the addresses are free. Add a pool."
      - alert: PalisadeShedding
        expr: sum(rate(palisade_api_errors_total{code="overloaded"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Controllers are turning requests away. Their logs name the tenants."
      - alert: PalisadeUsageFailing
        expr: palisade_usage_failing == 1
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} cannot record usage, or keep its copy of it. `palisade status` says why."
      - alert: PalisadeHistoryIncomplete
        expr: palisade_history_gaps > 0
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "Controller {{ $labels.instance }} lacks part of the audit trail, and has not got it from the others."
      - alert: PalisadeVMsAtFlowLimit
        expr: max(palisade_vms_at_flow_limit and on (instance) palisade_is_leader == 1) > 0
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "New connections are refused for VMs that have filled their room. Their agents' logs name them. More memory gives a VM more room."
      - alert: PalisadeVMsFailed
        expr: max(palisade_vms_failed and on (instance) palisade_is_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "VMs that are to run cannot be started: {{ $value }}. `palisade host failed-vms` lists them, with the reasons."
      - alert: PalisadeSnapshotRepositoryUnreachable
        expr: max(palisade_hosts_without_snapshot_repository and on (instance) palisade_is_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Hosts that cannot read or cannot write the snapshot repository: {{ $value }}. `palisade snapshot-repository show` says why."
      - alert: PalisadeSnapshotsLate
        expr: sum(palisade_snapshot_schedules{state=~"late|failing"} and on (instance) palisade_is_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "VMs whose scheduled snapshots are failing or late: {{ $value }}. `palisade status` names them, and says why."
      - alert: PalisadeSignInsFailing
        expr: sum(increase(palisade_sign_ins_total{outcome="failed"}[10m])) > 0 unless sum(increase(palisade_sign_ins_total{outcome="admitted"}[10m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Sign-ins fail, and none succeeds. The controllers' logs say whether a provider does not answer."
      - alert: PalisadeAPICertificateEnding
        expr: max(palisade_api_certificate_ending and on (instance) palisade_is_leader == 1) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The API's certificate has expired, or soon will. Give a new one to `palisade api-certificate set`."
      - alert: PalisadeVMsCrashed
        # A tenant may leave a crashed VM as it is. Hence only a rise is raised.
        expr: >-
          max(palisade_vms_crashed and on (instance) palisade_is_leader == 1)
            - min_over_time(max(palisade_vms_crashed >= 0 and on (instance) palisade_is_leader == 1)[1h:]) > 0
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "VMs have crashed within the last hour, and are still off: {{ $value }}. `palisade host failed-vms` lists them."
      - alert: PalisadeZoneVital
        expr: max by (zone, seats) (palisade_zone_vital and on (instance) palisade_is_leader == 1) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Too many of the {{ $labels.seats }} {{ with $labels.zone }}are in zone {{ . }}{{ else }}have no zone{{ end }}, so the loss of one zone could stop changes."
      - alert: PalisadeHostSlow
        expr: max by (host, zone) (palisade_slow_host_delay_seconds and on (instance) palisade_is_leader == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            Host {{ $labels.host }} is slow: changes of the tenants on it
            ({{ range query (printf "max(palisade_slow_host_tenants{host=%q})" $labels.host) }}{{ .Value }}{{ end }})
            wait about {{ $value | humanizeDuration }}. Check its load and its network, or drain it.

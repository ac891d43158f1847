# Unit tests of deploy/alerts.yml, for `promtool test rules`. Series have one sample a minute.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 1m

tests:
  # sg has shrunk from 5 to 3 members, and fra from 3 to 1. va has grown from 3 to 5.
  - name: the quorum size of a removed or prepared host does not count
    interval: 1m
    input_series:
      - { series: 'zledger_ready{region="sg",replica="0"}', values: 1x20 }
      - { series: 'zledger_ready{region="sg",replica="1"}', values: 1x20 }
      - { series: 'zledger_ready{region="sg",replica="2"}', values: 1x9 0x10 }
      - { series: 'zledger_ready{region="sg",replica="3"}', values: 0x20 }
      - { series: 'zledger_quorum_size{region="sg",replica="0"}', values: 2x20 }
      - { series: 'zledger_quorum_size{region="sg",replica="3"}', values: 3x20 }
      - { series: 'zledger_ready{region="fra",replica="0"}', values: 1x20 }
      - { series: 'zledger_ready{region="fra",replica="1"}', values: 0x20 }
      - { series: 'zledger_head_age_seconds{region="fra",replica="0"}', values: 1x20 }
      - { series: 'zledger_quorum_size{region="fra",replica="0"}', values: 1x20 }
      - { series: 'zledger_quorum_size{region="fra",replica="1"}', values: 2x20 }
      - { series: 'zledger_ready{region="va",replica="0"}', values: 1x20 }
      - { series: 'zledger_ready{region="va",replica="1"}', values: 1x20 }
      - { series: 'zledger_ready{region="va",replica="2"}', values: 1x20 }
      - { series: 'zledger_ready{region="va",replica="3"}', values: 1x9 0x10 }
      - { series: 'zledger_ready{region="va",replica="5"}', values: 0x20 }
      - { series: 'zledger_quorum_size{region="va",replica="0"}', values: 3x20 }
      - { series: 'zledger_quorum_size{region="va",replica="5"}', values: 2x20 }
    alert_rule_test:
      - { eval_time: 8m, alertname: ZledgerQuorumMarginZero }
      - { eval_time: 15m, alertname: ZledgerQuorumLost }
      - eval_time: 15m
        alertname: ZledgerQuorumMarginZero
        exp_alerts:
          - exp_labels: { severity: page, region: sg }
            exp_annotations:
              summary: One more failure stops the writes of sg
              runbook: docs/operators/runbook.md#zledgerquorummarginzero
          - exp_labels: { severity: page, region: va }
            exp_annotations:
              summary: One more failure stops the writes of va
              runbook: docs/operators/runbook.md#zledgerquorummarginzero

  - name: the margin falls to zero, then below, and stays there when the last replica disappears
    interval: 1m
    input_series:
      - { series: 'zledger_ready{region="sg",replica="0"}', values: 1x19 stale }
      - { series: 'zledger_ready{region="sg",replica="1"}', values: 1x9 0x9 stale }
      - { series: 'zledger_ready{region="sg",replica="2"}', values: 1x4 stale }
      - { series: 'zledger_quorum_size{region="sg",replica="0"}', values: 2x19 stale }
    alert_rule_test:
      - { eval_time: 4m, alertname: ZledgerQuorumMarginZero }
      - eval_time: 8m
        alertname: ZledgerQuorumMarginZero
        exp_alerts:
          - exp_labels: { severity: page, region: sg }
            exp_annotations:
              summary: One more failure stops the writes of sg
              runbook: docs/operators/runbook.md#zledgerquorummarginzero
      - { eval_time: 9m, alertname: ZledgerQuorumLost }
      - eval_time: 12m
        alertname: ZledgerQuorumLost
        exp_alerts:
          - exp_labels: { severity: page, region: sg }
            exp_annotations:
              summary: sg has no quorum of ready replicas, and refuses writes
              runbook: docs/operators/runbook.md#zledgerquorumlost
      - eval_time: 60m
        alertname: ZledgerQuorumLost
        exp_alerts:
          - exp_labels: { severity: page, region: sg }
            exp_annotations:
              summary: sg has no quorum of ready replicas, and refuses writes
              runbook: docs/operators/runbook.md#zledgerquorumlost

  - name: a restart is no incident, but a lasting failure or lag is
    interval: 1m
    input_series:
      - { series: 'up{job="zledger",instance="a:1"}', values: 1 0 0 1 0x9 }
      - { series: 'zledger_ready{region="sg",replica="0"}', values: 1x20 }
      - { series: 'zledger_head_age_seconds{region="sg",replica="0"}', values: 1 40 1 1 30x9 }
    alert_rule_test:
      - { eval_time: 6m, alertname: ZledgerReplicaDown }
      - { eval_time: 6m, alertname: ZledgerReplicaLag }
      - eval_time: 10m
        alertname: ZledgerReplicaDown
        exp_alerts:
          - exp_labels: { severity: ticket, job: zledger, instance: "a:1" }
            exp_annotations:
              summary: a:1 is unreachable or not ready
              runbook: docs/operators/runbook.md#zledgerreplicadown
      - eval_time: 10m
        alertname: ZledgerReplicaLag
        exp_alerts:
          - exp_labels: { severity: ticket, region: sg, replica: "0" }
            exp_annotations:
              summary: Replica 0 of sg lags by 30s
              runbook: docs/operators/runbook.md#zledgerreplicalag

  - name: a link that flaps across a leader change is one incident, and names its direction
    interval: 1m
    input_series:
      - { series: 'zledger_leader{region="sg",replica="0"}', values: 1x9 0x50 }
      - { series: 'zledger_leader{region="sg",replica="1"}', values: 0x10 1x49 }
      - { series: 'zledger_link_mode{region="sg",replica="0",peer="va",mode="autonomous"}', values: 0 0 1 1 0x5 1x50 }
      - { series: 'zledger_link_mode{region="sg",replica="1",peer="va",mode="autonomous"}', values: 0 0 1 1 0x9 1 0x9 1 0x35 }
      - { series: 'zledger_link_receiving{region="va",replica="0",peer="sg"}', values: 1 1 0 0 1x56 }
    alert_rule_test:
      - { eval_time: 1m, alertname: ZledgerLinkAutonomous }
      - eval_time: 2m
        alertname: ZledgerLinkAutonomous
        exp_alerts:
          - exp_labels: { severity: page, region: sg, peer: va }
            exp_annotations:
              summary: The link from sg to va failed; nothing from sg reaches va. Local settlement continues, and the ledger needs no action
              runbook: docs/operators/runbook.md#zledgerlinkautonomous
      - eval_time: 24m
        alertname: ZledgerLinkAutonomous
        exp_alerts:
          - exp_labels: { severity: page, region: sg, peer: va }
            exp_annotations:
              summary: The link from sg to va failed. Local settlement continues, and the ledger needs no action
              runbook: docs/operators/runbook.md#zledgerlinkautonomous
      - { eval_time: 42m, alertname: ZledgerLinkAutonomous }
    promql_expr_test:
      # It fired at every evaluation from minute 2 to minute 38.
      - expr: count_over_time(ALERTS{alertname="ZledgerLinkAutonomous",alertstate="firing"}[1h])
        eval_time: 38m
        exp_samples:
          - labels: '{alertname="ZledgerLinkAutonomous",alertstate="firing",severity="page",region="sg",peer="va"}'
            value: 37

  - name: a backlog grows in count, value and age while checkpoints stop
    interval: 1m
    input_series:
      - { series: 'zledger_leader{region="sg",replica="0"}', values: 1x90 }
      - { series: 'zledger_link_buffered_transfers{region="sg",replica="0",peer="va"}', values: 0+1000x90 }
      - { series: 'zledger_link_max_buffered_transfers{region="sg",replica="0",peer="va"}', values: 100000x90 }
      - { series: 'zledger_link_buffered_value{region="sg",replica="0",peer="va",currency="EUR"}', values: 0+20000000x90 }
      - { series: 'zledger_link_oldest_held_age_seconds{region="sg",replica="0",peer="va"}', values: 0+60x90 }
      - { series: 'zledger_checkpoint_age_seconds{region="sg",replica="0"}', values: 0+60x90 }
    alert_rule_test:
      - { eval_time: 5m, alertname: ZledgerCheckpointStale }
      - { eval_time: 25m, alertname: ZledgerBacklogCount }
      - { eval_time: 50m, alertname: ZledgerBacklogValue }
      - { eval_time: 60m, alertname: ZledgerBacklogAge }
      - { eval_time: 70m, alertname: ZledgerDrainSlow }
      - eval_time: 10m
        alertname: ZledgerCheckpointStale
        exp_alerts:
          - exp_labels: { severity: ticket, region: sg }
            exp_annotations:
              summary: The latest checkpoint in sg is 10m 0s old
              runbook: docs/operators/runbook.md#zledgercheckpointstale
      - eval_time: 70m
        alertname: ZledgerBacklogCount
        exp_alerts:
          - exp_labels: { severity: page, region: sg, peer: va }
            exp_annotations:
              summary: sg holds 70k transfers for va, over a quarter of its limit
              runbook: docs/operators/runbook.md#zledgerbacklogcount
      - eval_time: 70m
        alertname: ZledgerBacklogValue
        exp_alerts:
          - exp_labels: { severity: ticket, currency: EUR, region: sg, peer: va }
            exp_annotations:
              summary: sg holds 1400000000 EUR for va
              runbook: docs/operators/runbook.md#zledgerbacklogvalue
      - eval_time: 70m
        alertname: ZledgerBacklogAge
        exp_alerts:
          - exp_labels: { severity: ticket, region: sg, peer: va }
            exp_annotations:
              summary: A transfer from sg to va has been held for 1h 10m 0s
              runbook: docs/operators/runbook.md#zledgerbacklogage

  - name: a drain is fast, then stalls, then is slow
    interval: 1m
    input_series:
      - { series: 'zledger_leader{region="sg",replica="0"}', values: 1x90 }
      - { series: 'zledger_link_mode{region="sg",replica="0",peer="va",mode="reconciling"}', values: 1x90 }
      - { series: 'zledger_link_buffered_transfers{region="sg",replica="0",peer="va"}', values: 20000-1000x10 10000x9 10000-100x20 }
    alert_rule_test:
      - { eval_time: 10m, alertname: ZledgerDrainSlow }
      - eval_time: 19m
        alertname: ZledgerDrainSlow
        exp_alerts:
          - exp_labels: { severity: ticket, region: sg, peer: va }
            exp_annotations:
              summary: The backlog from sg to va needs over 30 minutes to drain
              runbook: docs/operators/runbook.md#zledgerdrainslow
      - eval_time: 35m
        alertname: ZledgerDrainSlow
        exp_alerts:
          - exp_labels: { severity: ticket, region: sg, peer: va }
            exp_annotations:
              summary: The backlog from sg to va needs over 30 minutes to drain
              runbook: docs/operators/runbook.md#zledgerdrainslow

  - name: a disk fills by 1 GiB a minute
    interval: 1m
    input_series:
      - { series: 'zledger_disk_headroom_bytes{region="sg",replica="0"}', values: 37580963840x55 36507222016-1073741824x29 5368709120x20 0x9 }
      - { series: 'zledger_disk_low{region="sg",replica="0"}', values: 0x106 1x9 }
    alert_rule_test:
      - { eval_time: 60m, alertname: ZledgerDiskFilling }
      - { eval_time: 80m, alertname: ZledgerDiskHeadroom }
      - { eval_time: 100m, alertname: ZledgerDiskLow }
      - eval_time: 85m
        alertname: ZledgerDiskFilling
        exp_alerts:
          - exp_labels: { severity: page, region: sg, replica: "0" }
            exp_annotations:
              summary: The disk of replica 0 of sg reaches its limit in 5m 0s
              runbook: docs/operators/runbook.md#zledgerdiskfilling
      - eval_time: 100m
        alertname: ZledgerDiskHeadroom
        exp_alerts:
          - exp_labels: { severity: ticket, region: sg, replica: "0" }
            exp_annotations:
              summary: Replica 0 of sg has 5GiB of disk headroom
              runbook: docs/operators/runbook.md#zledgerdiskheadroom
      - { eval_time: 110m, alertname: ZledgerDiskHeadroom }
      - eval_time: 110m
        alertname: ZledgerDiskLow
        exp_alerts:
          - exp_labels: { severity: page, region: sg, replica: "0" }
            exp_annotations:
              summary: Replica 0 of sg is low on disk space, and refuses new cross-region transfers
              runbook: docs/operators/runbook.md#zledgerdisklow

  - name: a permanent alarm hides no later alarm or quarantine
    interval: 1m
    input_series:
      - { series: 'zledger_alarm{region="sg",replica="0",subject="fra",kind="rollback"}', values: 1x9 }
      - { series: 'zledger_alarm{region="sg",replica="1",subject="fra",kind="rollback"}', values: 1x9 }
      - { series: 'zledger_alarm{region="sg",replica="0",subject="va",kind="rollback"}', values: _x5 1x4 }
      - { series: 'zledger_alarm{region="sg",replica="2",subject="sg",kind="divergence"}', values: _x5 1x4 }
    alert_rule_test:
      - eval_time: 5m
        alertname: ZledgerTamperAlarm
        exp_alerts:
          - exp_labels: { severity: page, region: sg, subject: fra, kind: rollback }
            exp_annotations:
              summary: sg reports the alarm rollback about fra
              runbook: docs/operators/runbook.md#zledgertamperalarm
          - exp_labels: { severity: page, region: sg, subject: va, kind: rollback }
            exp_annotations:
              summary: sg reports the alarm rollback about va
              runbook: docs/operators/runbook.md#zledgertamperalarm
          - exp_labels: { severity: page, region: sg, replica: "2", subject: sg, kind: divergence }
            exp_annotations:
              summary: sg reports the alarm divergence about sg
              runbook: docs/operators/runbook.md#zledgertamperalarm

  - name: damage, an alarm and the last 30 days of a certificate
    interval: 1m
    input_series:
      - { series: 'zledger_storage_damage_age_seconds{region="sg",replica="0"}', values: 7200x9 0+60x9 }
      - { series: 'zledger_alarm{region="sg",replica="0",subject="fra",kind="fork"}', values: _x10 1x9 }
      - { series: 'zledger_certificate_expiry_timestamp_seconds{region="sg",replica="0",certificate="replica"}', values: 2592540x19 }
      - { series: 'zledger_certificate_expiry_timestamp_seconds{region="sg",replica="0",certificate="bank"}', values: 2592540x19 }
      - { series: 'zledger_certificate_expiry_timestamp_seconds{region="sg",replica="1",certificate="bank"}', values: 2592570x19 }
    alert_rule_test:
      - { eval_time: 9m, alertname: ZledgerStorageDamage }
      - { eval_time: 9m, alertname: ZledgerTamperAlarm }
      - { eval_time: 9m, alertname: ZledgerCertificateExpiring }
      - { eval_time: 9m, alertname: ZledgerCredentialExpiring }
      - eval_time: 10m
        alertname: ZledgerStorageDamage
        exp_alerts:
          - exp_labels: { severity: ticket, region: sg, replica: "0" }
            exp_annotations:
              summary: Replica 0 of sg found damaged files
              runbook: docs/operators/runbook.md#zledgerstoragedamage
      - eval_time: 10m
        alertname: ZledgerTamperAlarm
        exp_alerts:
          - exp_labels: { severity: page, region: sg, subject: fra, kind: fork }
            exp_annotations:
              summary: sg reports the alarm fork about fra
              runbook: docs/operators/runbook.md#zledgertamperalarm
      - eval_time: 10m
        alertname: ZledgerCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: ticket, certificate: replica, region: sg, replica: "0" }
            exp_annotations:
              summary: The replica certificate of replica 0 of sg expires in 29d 23h 59m 0s
              runbook: docs/operators/runbook.md#zledgercertificateexpiring
      - eval_time: 10m
        alertname: ZledgerCredentialExpiring
        exp_alerts:
          - exp_labels: { severity: ticket, certificate: bank }
            exp_annotations:
              summary: A credential of the role bank expires in 29d 23h 59m 0s
              runbook: docs/operators/runbook.md#zledgercredentialexpiring

  - name: a replica that is alternately down and not ready is one incident
    interval: 1m
    input_series:
      - { series: 'up{job="zledger",instance="a:1"}', values: 0 0 1 1 0 0 1 1 }
      - series: 'zledger_ready{job="zledger",instance="a:1",region="sg",replica="0"}'
        values: _ _ 0 0 stale _ 0 0
    alert_rule_test:
      - eval_time: 7m
        alertname: ZledgerReplicaDown
        exp_alerts:
          - exp_labels: { severity: ticket, job: zledger, instance: "a:1" }
            exp_annotations:
              summary: a:1 is unreachable or not ready
              runbook: docs/operators/runbook.md#zledgerreplicadown

  - name: a lasting loss of the quorum keeps a backlog's page, and adds none about links or clocks
    interval: 1m
    input_series:
      - { series: 'zledger_ready{region="sg",replica="0"}', values: 1 1 0x8 }
      - { series: 'zledger_clock_skew_seconds{region="sg",replica="0"}', values: 0 0 stale }
      - { series: 'zledger_clock_paused{region="sg",replica="0"}', values: 0 0 1x8 }
      - { series: 'zledger_link_mode{region="sg",replica="0",peer="fra",mode="autonomous"}', values: 1x10 }
      - { series: 'zledger_link_blocked{region="sg",replica="0",peer="fra"}', values: 1x10 }
      - { series: 'zledger_link_buffered_transfers{region="sg",replica="0",peer="va"}', values: 90x10 }
      - { series: 'zledger_link_max_buffered_transfers{region="sg",replica="0",peer="va"}', values: 100x10 }
    promql_expr_test:
      - expr: sum(count_over_time(ALERTS{alertname="ZledgerBacklogCount",alertstate="firing"}[1h]))
        eval_time: 10m
        exp_samples:
          - { labels: "{}", value: 10 }
      - expr: count_over_time(ALERTS{alertname=~"ZledgerLinkAutonomous|ZledgerLedgerTimePaused"}[1h])
        eval_time: 10m
        exp_samples: []

  - name: a page continues while an election leaves no replica ready
    interval: 1m
    input_series:
      - { series: 'zledger_leader{region="sg",replica="0"}', values: 1 1 1 stale }
      - { series: 'zledger_ready{region="sg",replica="0"}', values: 1 1 1 stale }
      - { series: 'zledger_clock_region_skew_seconds{region="sg",replica="0"}', values: 9x2 stale }
      - { series: 'zledger_leader{region="sg",replica="1"}', values: 0 0 0 0 1 }
      - { series: 'zledger_ready{region="sg",replica="1"}', values: 1 1 1 0 1 }
      - { series: 'zledger_clock_region_skew_seconds{region="sg",replica="1"}', values: 9x4 }
      # A replica that has long been cut off stands in for no leader.
      - { series: 'zledger_ready{region="sg",replica="2"}', values: 0x4 }
      - { series: 'zledger_clock_paused{region="sg",replica="2"}', values: 1x4 }
      - { series: 'zledger_clock_skew_seconds{region="sg",replica="2"}', values: 0x4 }
    promql_expr_test:
      - expr: sum(count_over_time(ALERTS{alertname="ZledgerRegionClocksSkewed",alertstate="firing"}[1h]))
        eval_time: 4m
        exp_samples:
          - { labels: "{}", value: 4 }
      - expr: count_over_time(ALERTS{alertname="ZledgerLedgerTimePaused"}[1h])
        eval_time: 4m
        exp_samples: []

  - name: a page continues while the scrapes of a leader change show no leader
    interval: 1m
    input_series:
      - { series: 'zledger_leader{region="sg",replica="0"}', values: 1 1 1 stale }
      - { series: 'zledger_leader{region="sg",replica="1"}', values: 0 0 0 0 1 }
      - { series: 'zledger_ready{region="sg",replica="1"}', values: 1x4 }
      - { series: 'zledger_link_buffered_transfers{region="sg",replica="0",peer="va"}', values: 90x2 stale }
      - { series: 'zledger_link_buffered_transfers{region="sg",replica="1",peer="va"}', values: 90x4 }
      - { series: 'zledger_link_max_buffered_transfers{region="sg",replica="1",peer="va"}', values: 100x4 }
    promql_expr_test:
      - expr: sum(count_over_time(ALERTS{alertname="ZledgerBacklogCount",alertstate="firing"}[1h]))
        eval_time: 4m
        exp_samples:
          - { labels: "{}", value: 4 }

  - name: the failed writes of one election do not page, and lasting ones do
    interval: 15s
    input_series:
      - { series: 'zledger_writes_total{region="sg",replica="0"}', values: 0+1500x80 }
      - { series: 'zledger_writes_failed_total{region="sg",replica="0"}', values: 0x9 300x30 300+1500x39 }
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="ZledgerWritesFailing",alertstate="firing"}[1h])
        eval_time: 11m
        exp_samples: []
    alert_rule_test:
      - alertname: ZledgerWritesFailing
        eval_time: 14m
        exp_alerts:
          - exp_labels: { region: sg, severity: page }
            exp_annotations:
              summary: 100% of the writes in sg fail
              runbook: docs/operators/runbook.md#zledgerwritesfailing

  - name: a backup pages once it stalls or disappears, unless another of its region is current
    interval: 1m
    input_series:
      - { series: 'zledger_backup_complete_until_seconds{region="sg"}', values: 0+60x5 300x5 }
      - { series: 'zledger_backup_complete_until_seconds{region="fra"}', values: 0+60x6 stale }
      - { series: 'zledger_backup_complete_until_seconds{region="va",instance="a:1"}', values: 0x10 }
      - { series: 'zledger_backup_complete_until_seconds{region="va",instance="b:1"}', values: 0+60x10 }
    alert_rule_test:
      - { eval_time: 7m, alertname: ZledgerBackupLag }
      - eval_time: 10m
        alertname: ZledgerBackupLag
        exp_alerts:
          - exp_labels: { severity: page, region: sg }
            exp_annotations:
              summary: The backup of sg lacks the last 5m 0s
              runbook: docs/operators/runbook.md#zledgerbackuplag
          - exp_labels: { severity: page, region: fra }
            exp_annotations:
              summary: The backup of fra lacks the last 4m 0s
              runbook: docs/operators/runbook.md#zledgerbackuplag

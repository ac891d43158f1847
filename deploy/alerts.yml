# Prometheus rules for zledger. docs/operators/runbook.md has an entry for each alert.
# A `page` needs a person now; a `ticket` can wait.
groups:
  - name: zledger
    rules:
      # A removed or prepared host is never ready, and can have the size of another member set.
      - record: region:zledger_quorum_size:max
        expr: |
          max by (region) (zledger_quorum_size and on (region, replica) zledger_ready == 1)
          or max by (region) (zledger_quorum_size)
      # A region of which no replica answers keeps a negative margin for a day.
      - record: region:zledger_quorum_margin:sum
        expr: |
          sum by (region) (zledger_ready) - region:zledger_quorum_size:max
          or -max by (region) (last_over_time(zledger_quorum_size[1d]))

      # Links are read from the leader, because a follower that is cut off reports an old state.
      # Scrapes are staggered, so a leader change can show no leader. Ready followers then stand in.
      # During an election none is ready, and those that just were stand in. After that, all do with
      # the value 0: their backlog is still real, but the rules about clocks skip them.
      - record: replica:zledger_reporting:bool
        expr: |
          zledger_leader == 1
          or on (region) zledger_ready == 1
          or on (region) max_over_time(zledger_ready[70s]) == 1
          or on (region) zledger_ready
      # These series have no replica label, so they continue across a leader change.
      - record: link:zledger_link_mode:max
        expr: |
          max by (region, peer, mode) (zledger_link_mode and on (region, replica) replica:zledger_reporting:bool)
      # Cancelled holds are final, but stay in the outbox. Release 0.1.0 has no metric of them.
      - record: link:zledger_link_buffered_transfers:max
        expr: |
          max by (region, peer) (
            (zledger_link_buffered_transfers + zledger_link_cancelled_transfers or zledger_link_buffered_transfers)
            and on (region, replica) replica:zledger_reporting:bool
          )
      # It is infinite while a backlog that reconciles or takes a detour does not shrink.
      - record: link:zledger_drain_remaining_seconds:deriv2m
        expr: |
          link:zledger_link_buffered_transfers:max
          / clamp_min(-deriv(link:zledger_link_buffered_transfers:max[2m]), 0)
          and on (region, peer) (
            link:zledger_link_mode:max{mode="reconciling"} == 1
            or zledger_link_oldest_held_age_seconds > 5
            and on (region, replica, peer) zledger_link_route{route="detour"} == 1
          )
      - record: replica:zledger_disk_remaining_seconds:deriv30m
        expr: zledger_disk_headroom_bytes / (-deriv(zledger_disk_headroom_bytes[30m]) > 0)

      # `zledger backup follow --metrics-file` writes this series. A region that never had it does
      # not alert, and one that loses it alerts for a day.
      - alert: ZledgerBackupLag
        expr: >-
          time() - max by (region) (last_over_time(zledger_backup_complete_until_seconds[1d])) > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: >-
            The backup of {{ $labels.region }} lacks the last {{ $value | humanizeDuration }}
          runbook: docs/operators/runbook.md#zledgerbackuplag

      # The other alerts are generated from crates/console/src/conditions.

      - alert: ZledgerQuorumLost
        expr: >-
          region:zledger_quorum_margin:sum < 0 unless on (region) (zledger_head_age_seconds <= 10 and zledger_ready == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            {{ $labels.region }} has no quorum of ready replicas, and refuses writes
          runbook: docs/operators/runbook.md#zledgerquorumlost

      - alert: ZledgerQuorumMarginZero
        expr: >-
          (region:zledger_quorum_margin:sum == 0 or region:zledger_quorum_margin:sum < 0 and on (region) (zledger_head_age_seconds <= 10 and zledger_ready == 1)) and on (region) region:zledger_quorum_size:max > 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: >-
            One more failure stops the writes of {{ $labels.region }}
          runbook: docs/operators/runbook.md#zledgerquorummarginzero

      - alert: ZledgerSecondCopy
        expr: >-
          max by (region) (zledger_epoch and zledger_ready == 1) > min by (region) (zledger_epoch and zledger_ready == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            {{ $labels.region }} has ready replicas in two epochs, which can spend one balance
          runbook: docs/operators/runbook.md#zledgersecondcopy

      - alert: ZledgerReplicaDown
        expr: >-
          max without (region, replica) (up{job="zledger"} == 0 or zledger_ready == 0)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ $labels.instance }} is unreachable or not ready
          runbook: docs/operators/runbook.md#zledgerreplicadown

      - alert: ZledgerReplicaLag
        expr: >-
          zledger_head_age_seconds > 10 and zledger_ready == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} lags by {{ $value | humanizeDuration }}
          runbook: docs/operators/runbook.md#zledgerreplicalag

      - alert: ZledgerUpgradeIncomplete
        expr: >-
          max by (region) (zledger_protocol_version) < max by (region) (zledger_max_protocol_version)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ $labels.region }} is still at protocol version {{ $value }}
          runbook: docs/operators/runbook.md#zledgerupgradeincomplete

      - alert: ZledgerWritesFailing
        expr: >-
          sum by (region) (rate(zledger_writes_failed_total[2m])) / sum by (region) (rate(zledger_writes_total[2m])) > 0.05
        for: 2m
        labels: { severity: page }
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the writes in {{ $labels.region }} fail
          runbook: docs/operators/runbook.md#zledgerwritesfailing

      - alert: ZledgerWritesSlow
        expr: >-
          (sum by (region) (rate(zledger_writes_slow_total[2m])) >= 1) / sum by (region) (rate(zledger_writes_total[2m])) > 0.1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the writes in {{ $labels.region }} take over 250 ms
          runbook: docs/operators/runbook.md#zledgerwritesslow

      - alert: ZledgerSyncSlow
        expr: >-
          zledger_log_sync_time_seconds > 0.25
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} needs {{ $value | humanizeDuration }} to sync its log
          runbook: docs/operators/runbook.md#zledgersyncslow

      - alert: ZledgerLinkAutonomous
        expr: >-
          max by (region, peer) (max_over_time(link:zledger_link_mode:max{mode!="connected"}[15m])) == 1 unless on (region, peer) (zledger_link_blocked and on (region, replica) replica:zledger_reporting:bool)
        for: 0s
        labels: { severity: page }
        annotations:
          summary: >-
            The link from {{ $labels.region }} to {{ $labels.peer }} failed{{ range printf "zledger_link_receiving{region=%q,peer=%q} == 0" $labels.peer $labels.region | query }}; nothing from {{ .Labels.peer }} reaches {{ .Labels.region }}{{ end }}{{ range printf "zledger_link_receiving{region=%q,peer=%q} == 0" $labels.region $labels.peer | query }}; nothing from {{ .Labels.peer }} reaches {{ .Labels.region }}{{ end }}. Local settlement continues, and the ledger needs no action
          runbook: docs/operators/runbook.md#zledgerlinkautonomous

      - alert: ZledgerBacklogCount
        expr: >-
          link:zledger_link_buffered_transfers:max > min by (region, peer) (zledger_link_max_buffered_transfers) * 0.25
        for: 1m
        labels: { severity: page }
        annotations:
          summary: >-
            {{ $labels.region }} holds {{ $value | humanize }} transfers for {{ $labels.peer }}, over a quarter of its limit
          runbook: docs/operators/runbook.md#zledgerbacklogcount

      - alert: ZledgerBacklogValue
        expr: >-
          max by (region, peer, currency) (zledger_link_buffered_value and on (region, replica) replica:zledger_reporting:bool) > 1000000000
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ $labels.region }} holds {{ printf "%.0f" $value }} {{ $labels.currency }} for {{ $labels.peer }}
          runbook: docs/operators/runbook.md#zledgerbacklogvalue

      - alert: ZledgerBacklogAge
        expr: >-
          max by (region, peer) (zledger_link_oldest_held_age_seconds and on (region, replica) replica:zledger_reporting:bool) > 3600
        for: 0s
        labels: { severity: ticket }
        annotations:
          summary: >-
            A transfer from {{ $labels.region }} to {{ $labels.peer }} has been held for {{ $value | humanizeDuration }}
          runbook: docs/operators/runbook.md#zledgerbacklogage

      - alert: ZledgerDrainSlow
        expr: >-
          link:zledger_drain_remaining_seconds:deriv2m > 1800
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: >-
            The backlog from {{ $labels.region }} to {{ $labels.peer }} needs over 30 minutes to drain
          runbook: docs/operators/runbook.md#zledgerdrainslow

      - alert: ZledgerDrainLimited
        expr: >-
          max by (region, peer) (zledger_link_drain_limit_transfers_per_second and on (region, replica) replica:zledger_reporting:bool)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: >-
            An operator has limited the transfers from {{ $labels.peer }} to {{ $labels.region }} to {{ $value }} a second
          runbook: docs/operators/runbook.md#zledgerdrainlimited

      - alert: ZledgerCheckpointStale
        expr: >-
          min by (region) (zledger_checkpoint_age_seconds) > 60 or max by (region) (zledger_checkpoint) == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ if $value }}The latest checkpoint in {{ $labels.region }} is {{ $value | humanizeDuration }} old{{ else }}{{ $labels.region }} has no checkpoint{{ end }}
          runbook: docs/operators/runbook.md#zledgercheckpointstale

      - alert: ZledgerRemoteReadsStale
        expr: >-
          max by (region) (zledger_checkpoint) - max by (region) (zledger_readable_checkpoint) > 60 and on (region) zledger_link_mode
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: >-
            Remote reads in {{ $labels.region }} are {{ $value }} checkpoints behind
          runbook: docs/operators/runbook.md#zledgerremotereadsstale

      - alert: ZledgerDiskLow
        expr: >-
          zledger_disk_low == 1
        for: 0s
        labels: { severity: page }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} is low on disk space, and refuses new cross-region transfers
          runbook: docs/operators/runbook.md#zledgerdisklow

      - alert: ZledgerDiskHeadroom
        expr: >-
          zledger_disk_headroom_bytes < 10737418240 unless zledger_disk_low == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} has {{ $value | humanize1024 }}B of disk headroom
          runbook: docs/operators/runbook.md#zledgerdiskheadroom

      - alert: ZledgerDiskFilling
        expr: >-
          replica:zledger_disk_remaining_seconds:deriv30m < 14400
        for: 10m
        labels: { severity: page }
        annotations:
          summary: >-
            The disk of replica {{ $labels.replica }} of {{ $labels.region }} reaches its limit in {{ $value | humanizeDuration }}
          runbook: docs/operators/runbook.md#zledgerdiskfilling

      - alert: ZledgerStorageDamage
        expr: >-
          zledger_storage_damage_age_seconds < 3600
        for: 0s
        labels: { severity: ticket }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} found damaged files
          runbook: docs/operators/runbook.md#zledgerstoragedamage

      - alert: ZledgerCommitRecordFailing
        expr: >-
          zledger_commit_record_failing == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} cannot write the commit index beside its signing key
          runbook: docs/operators/runbook.md#zledgercommitrecordfailing

      - alert: ZledgerKeyOnDataVolume
        expr: >-
          zledger_needs_key_volume == 1
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} has its signing key on the data volume
          runbook: docs/operators/runbook.md#zledgerkeyondatavolume

      - alert: ZledgerWrongReleasePlan
        expr: >-
          zledger_wrong_release_plan == 1
        for: 0s
        labels: { severity: page }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} has executed a release plan that differs from its outbox
          runbook: docs/operators/runbook.md#zledgerwrongreleaseplan

      - alert: ZledgerArchiveProblem
        expr: >-
          zledger_archive_problems > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} cannot use its archive
          runbook: docs/operators/runbook.md#zledgerarchiveproblem

      - alert: ZledgerCertificateExpiring
        expr: >-
          zledger_certificate_expiry_timestamp_seconds{certificate=~"replica|authority"} - time() < 2592000
        for: 0s
        labels: { severity: ticket }
        annotations:
          summary: >-
            The {{ $labels.certificate }} certificate of replica {{ $labels.replica }} of {{ $labels.region }} expires in {{ $value | humanizeDuration }}
          runbook: docs/operators/runbook.md#zledgercertificateexpiring

      - alert: ZledgerCredentialExpiring
        expr: >-
          min by (certificate) (zledger_certificate_expiry_timestamp_seconds{certificate!~"replica|authority"}) - time() < 2592000
        for: 0s
        labels: { severity: ticket }
        annotations:
          summary: >-
            A credential of the role {{ $labels.certificate }} expires in {{ $value | humanizeDuration }}
          runbook: docs/operators/runbook.md#zledgercredentialexpiring

      - alert: ZledgerListingNotEnforced
        expr: >-
          max by (region) (zledger_listing_enforced and on (region, replica) zledger_ready == 1) == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ $labels.region }} accepts credentials and replicas that its chain does not list
          runbook: docs/operators/runbook.md#zledgerlistingnotenforced

      - alert: ZledgerMemoryLow
        expr: >-
          zledger_memory_low == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: >-
            Replica {{ $labels.replica }} of {{ $labels.region }} is low on memory, and refuses the heaviest writers
          runbook: docs/operators/runbook.md#zledgermemorylow

      - alert: ZledgerBankNearLimit
        expr: >-
          max by (region, limit) (zledger_banks_near_limit) > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: >-
            In {{ $labels.region }}, {{ $value }} bank(s) have used at least 80% of {{ $labels.limit }}
          runbook: docs/operators/runbook.md#zledgerbanknearlimit

      - alert: ZledgerClockSkewed
        expr: >-
          abs(zledger_clock_skew_seconds) > 0.5
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: >-
            The clock of replica {{ $labels.replica }} of {{ $labels.region }} is {{ $value | humanizeDuration }} from its region's
          runbook: docs/operators/runbook.md#zledgerclockskewed

      - alert: ZledgerLedgerTimePaused
        expr: >-
          max by (region) (zledger_clock_paused and on (region, replica) zledger_clock_skew_seconds and on (region, replica) replica:zledger_reporting:bool == 1) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            No majority of the clocks of {{ $labels.region }} agrees, so its time is paused
          runbook: docs/operators/runbook.md#zledgerledgertimepaused

      - alert: ZledgerTimeUnconfirmed
        expr: >-
          max by (region) (zledger_clock_unconfirmed and on (region, replica) replica:zledger_reporting:bool == 1) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            The clocks of {{ $labels.region }} agree on a time that is not confirmed
          runbook: docs/operators/runbook.md#zledgertimeunconfirmed

      - alert: ZledgerRegionClocksSkewed
        expr: >-
          max by (region) (abs(zledger_clock_region_skew_seconds) and on (region, replica) replica:zledger_reporting:bool == 1) > 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            Most clocks of {{ $labels.region }} are {{ $value | humanizeDuration }} from those of the other regions
          runbook: docs/operators/runbook.md#zledgerregionclocksskewed

      - alert: ZledgerTimeDiffersFromObserver
        expr: >-
          max by (region) (abs(zledger_clock_time_seconds - timestamp(zledger_clock_time_seconds)) and on (region, replica) replica:zledger_reporting:bool == 1) > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: >-
            The time of {{ $labels.region }} is {{ $value | humanizeDuration }} from that of Prometheus
          runbook: docs/operators/runbook.md#zledgertimediffersfromobserver

      - alert: ZledgerLedgerTimeAhead
        expr: >-
          max by (region) ((zledger_clock_ledger_lead_seconds > 5 or zledger_clock_checkpoint_lead_seconds > 5) and on (region, replica) replica:zledger_reporting:bool == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            The recorded time in {{ $labels.region }} is {{ $value | humanizeDuration }} ahead of its clocks
          runbook: docs/operators/runbook.md#zledgerledgertimeahead

      - alert: ZledgerTamperAlarm
        expr: >-
          max by (region, subject, kind) (zledger_alarm{kind=~"fork|rollback|invalid_head|lost"}) > 0 or max by (region, replica, subject, kind) (zledger_alarm{kind!~"fork|rollback|invalid_head|lost"}) > 0
        for: 0s
        labels: { severity: page }
        annotations:
          summary: >-
            {{ $labels.region }} reports the alarm {{ $labels.kind }} about {{ $labels.subject }}
          runbook: docs/operators/runbook.md#zledgertamperalarm

      - alert: ZledgerShortfall
        expr: >-
          max by (region) (zledger_shortfalls and on (region, replica) zledger_leader == 1) > 0
        for: 0s
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ $labels.region }} has {{ $value }} shortfall(s) from a readmission
          runbook: docs/operators/runbook.md#zledgershortfall

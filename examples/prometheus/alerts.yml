# Alert rules for a Tailfold cluster. The runbook is in docs/operations.md.
#
# Every gateway exports the same per-shard series, so the rules take their maximum by shard.
groups:
  - name: tailfold
    rules:
      - alert: TailfoldShardDown
        expr: max by (shard) (tailfold_shard_up) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader. `tailfold status` names the cause."

      - alert: TailfoldWorkWaiting
        expr: max by (app, kind) (tailfold_app_wait_seconds) > 15
        labels: { severity: page }
        annotations:
          summary: "The oldest {{ $labels.kind }} of {{ $labels.app }} has waited for {{ $value | humanizeDuration }}. `tailfold status` says for what."

      - alert: TailfoldDivergence
        expr: max by (shard) (increase(tailfold_shard_divergences_total[1h])) > 0 or increase(tailfold_agent_divergences_total[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: "An agent computed other outputs than the committed ones. Run `tailfold verify`."

      - alert: TailfoldDiskFilling
        expr: predict_linear(tailfold_disk_available_bytes[1h], 4 * 3600) < 0 or tailfold_disk_available_bytes < 2 * 1024 ^ 3 or tailfold_wal_disk_available_bytes < 2 * 1024 ^ 3
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full. See 'Full disk'."

      - alert: TailfoldNoGateway
        expr: absent(tailfold_shard_up)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No gateway is being scraped, so the shard alerts cannot fire."

      - alert: TailfoldNodeDegraded
        expr: max by (node) (tailfold_node_degraded) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is far slower than its peers. See 'Degraded node'."

      - alert: TailfoldLogNodeDown
        expr: max by (node) (tailfold_log_node_up) == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} does not answer. See 'Dead node'."

      - alert: TailfoldAgentOrGatewayDown
        expr: max by (node) (tailfold_agent_up or tailfold_gateway_up) == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} does not answer. See 'Dead node'."

      - alert: TailfoldMemoryAboveBudget
        expr: tailfold_memory_used_bytes > tailfold_memory_budget_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} exceeds its memory budget. `tailfold status` names throttled applications."

      - alert: TailfoldReplicasUnconfirmed
        expr: sum by (instance) (tailfold_unconfirmed_replicas) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Replicas on {{ $labels.instance }} do not vote. `tailfold status` says why."

      - alert: TailfoldHistoryForked
        expr: sum by (instance) (tailfold_forked_replicas) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} holds acknowledged records that its peers have lost. Keep its disk."

      - alert: TailfoldVoterStalled
        expr: sum(tailfold_groups_with_stalled_voter) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A replica has stopped advancing. `tailfold status` names it."

      - alert: TailfoldClockSkew
        expr: tailfold_clock_skew_seconds > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from a peer's by {{ $value | humanizeDuration }}."

      - alert: TailfoldHighLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(tailfold_shard_latency_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The p99 from an input to its outputs is {{ $value | humanizeDuration }}."

      - alert: TailfoldManyRejections
        expr: sum(rate(tailfold_shard_rejections_total[5m])) / sum(rate(tailfold_shard_inputs_total[5m])) > 0.01
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Guests reject {{ $value | humanizePercentage }} of the inputs."

      - alert: TailfoldMigrationFailed
        expr: max by (app) (tailfold_app_unmigrated_workloads) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Workloads stayed on an old module. `tailfold status {{ $labels.app }}` lists them."

      - alert: TailfoldWorkloadsPaused
        expr: max by (app) (tailfold_app_paused_inputs) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} inputs of {{ $labels.app }} wait in paused workloads. Run `tailfold status`."

      - alert: TailfoldRestorePaused
        expr: max(tailfold_restore_paused) > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The restored cluster processes no input or timer. After the resends, run `tailfold resume --all`."

      - alert: TailfoldUndeliveredMessages
        expr: max by (app) (tailfold_app_undelivered_messages) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} messages from {{ $labels.app }} are undelivered. `tailfold status` has the reason."

      - alert: TailfoldOpenFaults
        expr: max by (app) (tailfold_app_open_faults) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Faults rejected {{ $value }} inputs. `tailfold rejections {{ $labels.app }}` lists them."

      - alert: TailfoldSnapshotsLagging
        expr: max(tailfold_shard_snapshot_lag_inputs) > 10000000
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A takeover would replay {{ $value | humanize }} inputs. Read the agents' logs."

      - alert: TailfoldFrequentTakeovers
        expr: sum(increase(tailfold_takeovers_total{reason=~"lease_expiry|disconnection"}[15m])) > 50
        labels: { severity: ticket }
        annotations:
          summary: "Agents keep losing their leases."

      - alert: TailfoldFrequentElections
        expr: sum(increase(tailfold_elections_total[15m])) > 100
        labels: { severity: ticket }
        annotations:
          summary: "Leaders keep changing. Check the log nodes' disks and the network between them."

      - alert: TailfoldThrottled
        expr: max by (resource, app, token) (tailfold_throttled_nodes) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.resource }} of {{ $labels.app }} stays throttled. Run `tailfold status`."

      - alert: TailfoldCorruption
        expr: increase(tailfold_corrupt_files_total[1h]) + increase(tailfold_wal_damaged_files_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found a corrupt file and repairs it from a peer. Check its disk."

      - alert: TailfoldBackupStale
        expr: max(tailfold_backup_age_seconds) > 30
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "A restore could lose the last {{ $value | humanizeDuration }}. Run `tailfold backup status`."

      - alert: TailfoldBackupDamaged
        expr: sum(tailfold_backup_damaged_objects) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The backup has missing or damaged objects. Follow \"Damaged objects\" in docs/backup.md."

      - alert: TailfoldArchiveFailing
        expr: rate(tailfold_archive_errors_total[10m]) > 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the archive, so its segments stay on local disk."

# Prometheus alert rules for a job named `sealdex` that scrapes every gateway.
groups:
  - name: sealdex
    rules:
      - alert: SealdexGatewayDown
        expr: up{job="sealdex"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "The gateway does not answer." }
      - alert: SealdexNoLeader
        expr: sealdex_has_leader == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The gateway reaches no majority of the servers." }
      - alert: SealdexLogForked
        expr: sealdex_log_forked == 1
        labels: { severity: critical }
        annotations: { summary: "Servers showed two gateways different logs." }
      - alert: SealdexNoServerCanBeLost
        expr: sealdex_tolerated_server_losses == 0 and sealdex_server_count > 2
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "One more lost server would lose data or the majority." }
      - alert: SealdexServerDown
        expr: sealdex_reachable_server_count < sealdex_server_count
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "A server does not answer. `sealdex status` names it." }
      - alert: SealdexNoZoneCanBeLost
        expr: sealdex_tolerates_zone_loss == 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "Losing one zone would stop searches." }
      - alert: SealdexServerFailedCheck
        expr: increase(sealdex_server_failed_checks_total[1h]) > 0
        labels: { severity: critical }
        annotations: { summary: "Server {{ $labels.server }} sent a false or corrupt reply." }
      - alert: SealdexGatewaysCutOff
        expr: sealdex_unreachable_gateway_count > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Gateways cannot compare their logs." }
      - alert: SealdexIndexWithoutOwner
        expr: sealdex_gateway_index_ownerless_segment_count > 0
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "Searches fail, because no reachable gateway holds some indexes." }
      - alert: SealdexTaskRestarted
        expr: delta(sealdex_restarted_task_count[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "A seal, merge or rebuild made no progress and was restarted." }
      - alert: SealdexRequestsFail
        expr: >-
          sum by (instance) (rate(sealdex_request_duration_seconds_count{status=~"429|5.."}[5m]))
          > 0.01 * sum by (instance) (rate(sealdex_request_duration_seconds_count[5m]))
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "More than 1% of the requests fail." }
      - alert: SealdexSearchesSlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, le)
          (rate(sealdex_request_duration_seconds_bucket{operation="search_documents"}[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The p99 of searches is above 500 ms." }
      - alert: SealdexServerFaulty
        expr: max by (server) (sealdex_server_faulty) == 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Server {{ $labels.server }} counts as lost. `sealdex status` says why." }
      - alert: SealdexDiskNearlyFull
        expr: min by (server) (sealdex_server_free_disk_bytes / sealdex_server_total_disk_bytes) < 0.15
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Server {{ $labels.server }} has less than 15% of its disk free." }
      - alert: SealdexDiskSlow
        expr: >-
          max by (server) (rate(sealdex_server_log_sync_seconds_total[5m])
          / rate(sealdex_server_log_syncs_total[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The fsyncs of server {{ $labels.server }} take more than 50 ms on average." }
      - alert: SealdexRequestsStall
        expr: increase(sealdex_long_waits_total{reason=~"barrier|commit|audit_log|pause"}[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The gateway keeps waiting over a second for: {{ $labels.reason }}." }
      - alert: SealdexPurgeOverdue
        expr: sealdex_purge_age_seconds > sealdex_purge_deadline_seconds / 2
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Four purges were missed, so deleted documents may outlast their deadline." }
      - alert: SealdexMergesBehind
        expr: >-
          sealdex_pending_merge_pairs > 2 * sealdex_pending_merge_pairs offset 3h
          and min_over_time(sealdex_pending_merge_pairs[3h]) > 0
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "Merges fall behind the updates, so searches read more segments." }
      - alert: SealdexJobStalled
        expr: max by (job_id, kind) (changes(sealdex_job_finished_part_count[15m])) == 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "The {{ $labels.kind }} job {{ $labels.job_id }} finishes no part." }

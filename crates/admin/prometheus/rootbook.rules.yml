# Rootbook's alerts, for a batch every 500 ms. docs/runbook.md says what to do about each.
groups:
  - name: rootbook-roots
    rules:
      # Slow to publish, or held up on its way in, as by a change of leader.
      - alert: RootbookRootLate
        expr: >-
          count(
            increase(rootbook_batch_publish_seconds_count[5m])
            > ignoring (le) increase(rootbook_batch_publish_seconds_bucket{le="0.5"}[5m])
            or increase(rootbook_batch_interval_seconds_count[5m])
            > ignoring (le) increase(rootbook_batch_interval_seconds_bucket{le="1.0"}[5m])
          )
        labels: { severity: warning }
        annotations:
          summary: "A root came over 500 ms late"

      - alert: RootbookNoNewRoot
        expr: rootbook_cluster_root_age_seconds > 10
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "The newest root is {{ $value | humanizeDuration }} old"

      - alert: RootbookNoLeader
        expr: rootbook_cluster_leaders == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "No ledger node is ready and leads, so no batch can be saved"

      - alert: RootbookAnchorFailing
        expr: rootbook_anchor_failing > 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot use the anchor, which every root waits for"

      # They wait under a minute, or two if another node has to step in for the leader.
      - alert: RootbookCosignaturesNotStored
        expr: rootbook_cosignature_unstored_seconds > 300
        labels: { severity: warning }
        annotations:
          summary: "Cosignatures on {{ $labels.instance }} have waited five minutes for the store"

      # The age looks back 20 roots, which in a burst are under 5 s old however long the lag.
      - alert: RootbookRootNotCosigned
        expr: rootbook_cluster_uncosigned_age_seconds > 5 or rootbook_cluster_uncosigned_roots >= 20
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "The newest roots lack the cosignatures that receipts need"

  - name: rootbook-engine
    rules:
      # By default the queue takes four hours of the full load.
      - alert: RootbookStoreFailing
        expr: rootbook_store_failing > 0 or rootbook_store_stalled_seconds > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot put batches in the store"

      # A store that works, but is slower than the ledger.
      - alert: RootbookStoreBehind
        expr: rootbook_cluster_batch - rootbook_cluster_stored_batch > 120
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The newest {{ $value }} batches are not in the store"

      - alert: RootbookStoreQueueFilling
        expr: >-
          rootbook_unstored_bytes > rootbook_unstored_limit_bytes / 10
          or rootbook_unstored_bytes > rootbook_disk_free_bytes / 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanize }}B wait for the store on {{ $labels.instance }}, which will run out of room"

      # The package's timer runs every hour, and the age is known to within another.
      - alert: RootbookBackupOld
        expr: rootbook_backup_age_seconds > 3 * 3600 or rootbook_backup_missing > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} knows of no backup in the last three hours"

      - alert: RootbookStorePutBack
        expr: increase(rootbook_store_losses_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} found that the store had lost batches"

      # At full load a large block takes hours, and the next is due after 18.
      - alert: RootbookStoreUntended
        expr: >-
          rootbook_keeper_behind_seconds{chore=~"small_blocks|ticks|sweep"} > 900
          or rootbook_keeper_behind_seconds > 86400
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} finds the store's {{ $labels.chore }} overdue"

      - alert: RootbookStoreMended
        expr: increase(rootbook_store_mended_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damage in the store, and mended it"

      - alert: RootbookStoreDamaged
        expr: rootbook_store_faults > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} found damage in the store that it cannot mend"

  - name: rootbook-members
    rules:
      # An outside auditor has no monitor, and scrapes its own `monitor.listen`.
      - alert: RootbookAuditorHalted
        expr: >-
          rootbook_member_state{role="auditor", state="halted"} == 1
          or on (node) label_replace(
            rootbook_state{role=~"|auditor", state="halted"} == 1, "node", "$1", "instance", "(.*)"
          )
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} has halted, and accepts no more batches"

      - alert: RootbookNodeHalted
        expr: rootbook_member_state{role!="auditor", state="halted"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} has halted"

      - alert: RootbookNodeDown
        expr: rootbook_member_state{state="down"} == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} does not answer"

      - alert: RootbookAuditorLagging
        expr: >-
          rootbook_member_batches_behind{role="auditor"} > 4
          unless ignoring (state) rootbook_member_state{state="halted"} == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} batches behind"

      - alert: RootbookNodeLagging
        expr: >-
          count without (state) (
            rootbook_member_batches_behind{role=~"ledger|relay"} > 4
            or rootbook_member_state{role=~"ledger|relay", state="stale"} == 1
          )
          unless ignoring (state) rootbook_member_state{state="halted"} == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is behind the ledger or out of touch with it"

      # Its ledger node gives no results meanwhile, so the ledger can stand one failure fewer.
      - alert: RootbookWorkerNotReady
        expr: rootbook_member_state{role="worker", state="ready"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is not ready, so its ledger node gives no results"

      - alert: RootbookWorkersLostOften
        expr: increase(rootbook_lost_workers_total[1h]) > 5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps losing its workers"

      # One that holds no batch yet is not behind by any number.
      - alert: RootbookNodeStillJoining
        expr: rootbook_member_state{state="joining"} == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has been joining for 15 minutes"

      - alert: RootbookProofServerStale
        expr: rootbook_member_state{role="prover", state="stale"} == 1
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is telling users that its answers are stale"

      - alert: RootbookMonitorDown
        expr: up{job="rootbook-cluster"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The monitor does not answer, so no other alert can fire"

  - name: rootbook-machines
    rules:
      - alert: RootbookDiskLow
        expr: >-
          rootbook_disk_free_bytes < 0.1 * rootbook_disk_size_bytes
          or rootbook_disk_free_bytes < 2^30
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left"

      - alert: RootbookDamageFound
        expr: >-
          increase(rootbook_damaged_slices_total[1h]) > 0
          or increase(rootbook_archive_damaged_batches_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found damage in its memory or on its disk"

      - alert: RootbookProofsRefused
        expr: rate(rootbook_refusals_total{port="public", status="503"}[1m]) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is turning users away"

      - alert: RootbookCertificateExpiring
        expr: rootbook_certificate_expiry_time_seconds - time() < 14 * 86400
        for: 10s
        labels: { severity: warning }
        annotations:
          summary: "The certificate on the users' port of {{ $labels.instance }} expires within 14 days"

  # From each open auditor that has a `reserves.csv` in its folder.
  - name: rootbook-totals
    rules:
      - alert: RootbookTotalOverReserves
        expr: rootbook_asset_owed > rootbook_asset_reserves
        labels: { severity: critical }
        annotations:
          summary: "More {{ $labels.asset }} is owed than the reserves hold"

      - alert: RootbookTotalJumped
        expr: rootbook_asset_jump > rootbook_asset_jump_limit
        labels: { severity: critical }
        annotations:
          summary: "One batch changed the total of {{ $labels.asset }} by more than its limit"

      - alert: RootbookReservesUnreadable
        expr: rootbook_reserves_unreadable == 1
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read its reserves.csv"

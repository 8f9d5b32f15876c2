# `promtool test rules` runs this. Each alert has a series that fires it and a near miss that does not.
rule_files: [rootbook.rules.yml]
evaluation_interval: 5s

tests:
  - name: one late root among many is told, and then forgotten
    interval: 5s
    input_series:
      - { series: 'rootbook_batch_publish_seconds_count{instance="ledger-1"}', values: 0+10x100 }
      - { series: 'rootbook_batch_publish_seconds_bucket{instance="ledger-1",le="0.5"}', values: 0+10x9 99+10x90 }
      - { series: 'rootbook_batch_publish_seconds_count{instance="ledger-2"}', values: 0+10x100 }
      - { series: 'rootbook_batch_publish_seconds_bucket{instance="ledger-2",le="0.5"}', values: 0+10x100 }
      - { series: 'rootbook_batch_interval_seconds_count{instance="relay-1"}', values: 0+10x100 }
      - { series: 'rootbook_batch_interval_seconds_bucket{instance="relay-1",le="1.0"}', values: 0+10x89 899+10x10 }
    alert_rule_test:
      - { eval_time: 45s, alertname: RootbookRootLate }
      - eval_time: 55s
        alertname: RootbookRootLate
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: A root came over 500 ms late }
      - { eval_time: 7m, alertname: RootbookRootLate }
      - eval_time: 8m
        alertname: RootbookRootLate
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: A root came over 500 ms late }

  - name: a change of leader is no outage, and a lasting one is
    interval: 5s
    input_series:
      - { series: rootbook_cluster_leaders, values: 1 0 1 1 0x10 }
      - { series: rootbook_cluster_root_age_seconds, values: 0.2 1 0.2 0.2 5+5x10 }
      - { series: rootbook_cluster_uncosigned_age_seconds, values: 0 6 0 0 5+5x10 }
    alert_rule_test:
      - { eval_time: 15s, alertname: RootbookNoLeader }
      - { eval_time: 15s, alertname: RootbookNoNewRoot }
      - { eval_time: 15s, alertname: RootbookRootNotCosigned }
      - eval_time: 45s
        alertname: RootbookNoLeader
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "No ledger node is ready and leads, so no batch can be saved" }
      - eval_time: 45s
        alertname: RootbookNoNewRoot
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: The newest root is 30s old }
      - eval_time: 45s
        alertname: RootbookRootNotCosigned
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: The newest roots lack the cosignatures that receipts need }

  - name: a call to the anchor that fails once is no outage, and a lasting failure is
    interval: 5s
    input_series:
      - { series: 'rootbook_anchor_failing{instance="ledger-1"}', values: 0 1x5 0x3 }
      - { series: 'rootbook_anchor_failing{instance="ledger-2"}', values: 0 0 1 0 1 0x5 }
    alert_rule_test:
      - eval_time: 20s
        alertname: RootbookAnchorFailing
        exp_alerts:
          - exp_labels: { severity: critical, instance: ledger-1 }
            exp_annotations: { summary: "ledger-1 cannot use the anchor, which every root waits for" }
      - { eval_time: 40s, alertname: RootbookAnchorFailing }

  - name: a store that fails, hangs, lags or is put back is told of long before batches are refused
    interval: 30s
    input_series:
      - { series: 'rootbook_store_failing{instance="fails"}', values: 0 1x5 }
      - { series: 'rootbook_store_failing{instance="stumbles"}', values: 0 1 0 1 0 0 }
      - { series: 'rootbook_store_stalled_seconds{instance="hangs"}', values: 0+30x5 }
      - { series: 'rootbook_store_stalled_seconds{instance="stumbles"}', values: 2x5 }
      - { series: rootbook_cluster_batch, values: 0+60x6 }
      - { series: rootbook_cluster_stored_batch, values: 0+10x6 }
      - { series: 'rootbook_unstored_bytes{instance="fails"}', values: 8000000000x5 }
      - { series: 'rootbook_unstored_limit_bytes{instance="fails"}', values: 72000000000x5 }
      - { series: 'rootbook_unstored_bytes{instance="small"}', values: 2000000000x5 }
      - { series: 'rootbook_disk_free_bytes{instance="small"}', values: 9000000000x5 }
      - { series: 'rootbook_unstored_bytes{instance="stumbles"}', values: 7000000000x5 }
      - { series: 'rootbook_unstored_limit_bytes{instance="stumbles"}', values: 72000000000x5 }
      - { series: 'rootbook_disk_free_bytes{instance="stumbles"}', values: 90000000000x5 }
      - { series: 'rootbook_store_losses_total{instance="fails"}', values: 0 0 1x3 }
      - { series: 'rootbook_store_losses_total{instance="stumbles"}', values: 0x5 }
    alert_rule_test:
      - eval_time: 2m
        alertname: RootbookStoreFailing
        exp_alerts:
          - exp_labels: { severity: warning, instance: fails }
            exp_annotations: { summary: fails cannot put batches in the store }
          - exp_labels: { severity: warning, instance: hangs }
            exp_annotations: { summary: hangs cannot put batches in the store }
      - { eval_time: 2m, alertname: RootbookStoreBehind }
      - eval_time: 3m
        alertname: RootbookStoreBehind
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: The newest 300 batches are not in the store }
      - eval_time: 2m
        alertname: RootbookStoreQueueFilling
        exp_alerts:
          - exp_labels: { severity: critical, instance: fails }
            exp_annotations: { summary: "8GB wait for the store on fails, which will run out of room" }
          - exp_labels: { severity: critical, instance: small }
            exp_annotations: { summary: "2GB wait for the store on small, which will run out of room" }
      - eval_time: 2m
        alertname: RootbookStorePutBack
        exp_alerts:
          - exp_labels: { severity: critical, instance: fails }
            exp_annotations: { summary: fails found that the store had lost batches }

  - name: roots that come too fast to grow old are still told of if none is cosigned
    interval: 5s
    input_series:
      - { series: rootbook_cluster_uncosigned_age_seconds, values: 2x10 }
      - { series: rootbook_cluster_uncosigned_roots, values: 1 20 1 1 20x6 }
    alert_rule_test:
      - { eval_time: 15s, alertname: RootbookRootNotCosigned }
      - eval_time: 45s
        alertname: RootbookRootNotCosigned
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: The newest roots lack the cosignatures that receipts need }

  - name: a halt is told at once, and not again as lag
    interval: 5s
    input_series:
      - { series: 'rootbook_member_state{node="auditor-1",role="auditor",state="halted"}', values: 0 1x20 }
      - { series: 'rootbook_member_state{node="auditor-2",role="auditor",state="halted"}', values: 0x21 }
      - { series: 'rootbook_member_state{node="relay-1",role="relay",state="halted"}', values: 0 1x20 }
      - { series: 'rootbook_member_batches_behind{node="auditor-1",role="auditor"}', values: 0+10x21 }
      - { series: 'rootbook_member_batches_behind{node="auditor-2",role="auditor"}', values: 9x21 }
      - { series: 'rootbook_member_batches_behind{node="auditor-3",role="auditor"}', values: 1 9 9 1x18 }
    alert_rule_test:
      - eval_time: 5s
        alertname: RootbookAuditorHalted
        exp_alerts:
          - exp_labels: { severity: critical, node: auditor-1, role: auditor, state: halted }
            exp_annotations: { summary: "auditor-1 has halted, and accepts no more batches" }
      - eval_time: 5s
        alertname: RootbookNodeHalted
        exp_alerts:
          - exp_labels: { severity: critical, node: relay-1, role: relay, state: halted }
            exp_annotations: { summary: relay-1 has halted }
      - eval_time: 1m
        alertname: RootbookAuditorLagging
        exp_alerts:
          - exp_labels: { severity: warning, node: auditor-2, role: auditor }
            exp_annotations: { summary: auditor-2 is 9 batches behind }

  - name: an auditor's own metrics tell of its halt, unless the monitor does
    interval: 5s
    input_series:
      - { series: 'rootbook_state{instance="audit:9100",job="ours",state="halted"}', values: 0 1x4 }
      - { series: 'rootbook_member_state{node="auditor-1",role="auditor",state="halted"}', values: 0 1x4 }
      - { series: 'rootbook_state{instance="auditor-1",node="auditor-1",role="auditor",state="halted"}', values: 0 1x4 }
      - { series: 'rootbook_state{instance="relay-1",node="relay-1",role="relay",state="halted"}', values: 0 1x4 }
    alert_rule_test:
      - { eval_time: 0s, alertname: RootbookAuditorHalted }
      - eval_time: 5s
        alertname: RootbookAuditorHalted
        exp_alerts:
          - exp_labels: { severity: critical, node: auditor-1, role: auditor, state: halted }
            exp_annotations: { summary: "auditor-1 has halted, and accepts no more batches" }
          - exp_labels: { severity: critical, node: "audit:9100", instance: "audit:9100", job: ours, state: halted }
            exp_annotations: { summary: "audit:9100 has halted, and accepts no more batches" }

  - name: a restart passes in silence, and an outage does not
    interval: 5s
    input_series:
      - { series: 'rootbook_member_state{node="ledger-1",role="ledger",state="down"}', values: 0x4 1x3 0x3 }
      - { series: 'rootbook_member_state{node="ledger-2",role="ledger",state="down"}', values: 1x12 }
      - { series: 'rootbook_member_state{node="prover-1",role="prover",state="stale"}', values: 1x12 }
      - { series: 'rootbook_member_state{node="prover-2",role="prover",state="stale"}', values: 0x6 1 1 0x3 }
      - { series: 'up{job="rootbook-cluster"}', values: 0x12 }
      - { series: 'up{job="rootbook-nodes"}', values: 0x12 }
    alert_rule_test:
      - eval_time: 40s
        alertname: RootbookNodeDown
        exp_alerts:
          - exp_labels: { severity: warning, node: ledger-2, role: ledger, state: down }
            exp_annotations: { summary: ledger-2 does not answer }
      - eval_time: 40s
        alertname: RootbookProofServerStale
        exp_alerts:
          - exp_labels: { severity: warning, node: prover-1, role: prover, state: stale }
            exp_annotations: { summary: prover-1 is telling users that its answers are stale }
      - eval_time: 40s
        alertname: RootbookMonitorDown
        exp_alerts:
          - exp_labels: { severity: critical, job: rootbook-cluster }
            exp_annotations: { summary: "The monitor does not answer, so no other alert can fire" }

  - name: a node that answers is still told of if it is cut off, behind or never ready
    interval: 30s
    input_series:
      - { series: 'rootbook_member_state{node="ledger-1",role="ledger",state="stale"}', values: 1x40 }
      - { series: 'rootbook_member_batches_behind{node="ledger-1",role="ledger"}', values: 0+60x40 }
      - { series: 'rootbook_member_state{node="ledger-2",role="ledger",state="stale"}', values: 0 0 0 0 1 0x35 }
      - { series: 'rootbook_member_batches_behind{node="ledger-2",role="ledger"}', values: 1x40 }
      - { series: 'rootbook_member_state{node="relay-1",role="relay",state="stale"}', values: 1x40 }
      - { series: 'rootbook_member_batches_behind{node="relay-2",role="relay"}', values: 9x40 }
      - { series: 'rootbook_member_state{node="relay-3",role="relay",state="halted"}', values: 1x40 }
      - { series: 'rootbook_member_batches_behind{node="relay-3",role="relay"}', values: 9x40 }
      - { series: 'rootbook_member_state{node="prover-1",role="prover",state="joining"}', values: 1x40 }
      - { series: 'rootbook_member_state{node="auditor-1",role="auditor",state="joining"}', values: 0x12 1x27 }
    alert_rule_test:
      - eval_time: 2m
        alertname: RootbookNodeLagging
        exp_alerts:
          - exp_labels: { severity: warning, node: ledger-1, role: ledger }
            exp_annotations: { summary: ledger-1 is behind the ledger or out of touch with it }
          - exp_labels: { severity: warning, node: relay-1, role: relay }
            exp_annotations: { summary: relay-1 is behind the ledger or out of touch with it }
          - exp_labels: { severity: warning, node: relay-2, role: relay }
            exp_annotations: { summary: relay-2 is behind the ledger or out of touch with it }
      - eval_time: 16m
        alertname: RootbookNodeStillJoining
        exp_alerts:
          - exp_labels: { severity: warning, node: prover-1, role: prover, state: joining }
            exp_annotations: { summary: prover-1 has been joining for 15 minutes }

  - name: a worker's restart is no alarm, and a long absence or many short ones are
    interval: 30s
    input_series:
      - { series: 'rootbook_member_state{node="ledger-1-worker-1",role="worker",state="ready"}', values: 1 0 0 1x7 }
      - { series: 'rootbook_member_state{node="ledger-2-worker-1",role="worker",state="ready"}', values: 1 0x9 }
      - { series: 'rootbook_lost_workers_total{instance="ledger-1"}', values: 0 1x9 }
      - { series: 'rootbook_lost_workers_total{instance="ledger-3"}', values: 0+1x10 }
    alert_rule_test:
      - eval_time: 4m
        alertname: RootbookWorkerNotReady
        exp_alerts:
          - exp_labels: { severity: warning, node: ledger-2-worker-1, role: worker, state: ready }
            exp_annotations: { summary: "ledger-2-worker-1 is not ready, so its ledger node gives no results" }
      - eval_time: 5m
        alertname: RootbookWorkersLostOften
        exp_alerts:
          - exp_labels: { severity: warning, instance: ledger-3 }
            exp_annotations: { summary: ledger-3 keeps losing its workers }

  - name: disks, damage, refusals and certificates
    interval: 30s
    input_series:
      - { series: 'rootbook_disk_size_bytes{instance="large"}', values: 1099511627776x8 }
      - { series: 'rootbook_disk_free_bytes{instance="large"}', values: 53687091200x8 }
      - { series: 'rootbook_disk_size_bytes{instance="small"}', values: 2147483648x8 }
      - { series: 'rootbook_disk_free_bytes{instance="small"}', values: 536870912x8 }
      - { series: 'rootbook_disk_size_bytes{instance="half-full"}', values: 1099511627776x8 }
      - { series: 'rootbook_disk_free_bytes{instance="half-full"}', values: 549755813888x8 }
      - { series: 'rootbook_damaged_slices_total{instance="prover-1"}', values: 0 0 1x6 }
      - { series: 'rootbook_damaged_slices_total{instance="prover-2"}', values: 0x8 }
      - { series: 'rootbook_archive_damaged_batches_total{instance="relay-1"}', values: 0 0 1x6 }
      - { series: 'rootbook_refusals_total{instance="prover-1",port="public",status="503"}', values: 0+600x8 }
      - { series: 'rootbook_refusals_total{instance="prover-2",port="public",status="404"}', values: 0+600x8 }
      - { series: 'rootbook_cosignature_unstored_seconds{instance="relay-1"}', values: 301x8 }
      - { series: 'rootbook_cosignature_unstored_seconds{instance="relay-2"}', values: 95x8 }
      - { series: 'rootbook_certificate_expiry_time_seconds{instance="prover-1"}', values: 1123200x8 }
      - { series: 'rootbook_certificate_expiry_time_seconds{instance="prover-2"}', values: 1296000x8 }
    alert_rule_test:
      - eval_time: 1m
        alertname: RootbookDiskLow
        exp_alerts:
          - exp_labels: { severity: warning, instance: large }
            exp_annotations: { summary: large has 50GiB of disk left }
          - exp_labels: { severity: warning, instance: small }
            exp_annotations: { summary: small has 512MiB of disk left }
      - eval_time: 2m
        alertname: RootbookDamageFound
        exp_alerts:
          - exp_labels: { severity: warning, instance: prover-1 }
            exp_annotations: { summary: prover-1 found damage in its memory or on its disk }
          - exp_labels: { severity: warning, instance: relay-1 }
            exp_annotations: { summary: relay-1 found damage in its memory or on its disk }
      - eval_time: 3m
        alertname: RootbookProofsRefused
        exp_alerts:
          - exp_labels: { severity: warning, instance: prover-1, port: public, status: "503" }
            exp_annotations: { summary: prover-1 is turning users away }
      - eval_time: 1m
        alertname: RootbookCosignaturesNotStored
        exp_alerts:
          - exp_labels: { severity: warning, instance: relay-1 }
            exp_annotations: { summary: Cosignatures on relay-1 have waited five minutes for the store }
      - eval_time: 1m
        alertname: RootbookCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning, instance: prover-1 }
            exp_annotations: { summary: The certificate on the users' port of prover-1 expires within 14 days }

  - interval: 1m
    input_series:
      - { series: 'rootbook_backup_age_seconds{instance="fresh"}', values: 7200x10 }
      - { series: 'rootbook_backup_missing{instance="fresh"}', values: 0x10 }
      - { series: 'rootbook_backup_age_seconds{instance="old"}', values: 14400x10 }
      - { series: 'rootbook_backup_age_seconds{instance="none"}', values: 0x10 }
      - { series: 'rootbook_backup_missing{instance="none"}', values: 1x10 }
    alert_rule_test:
      - eval_time: 6m
        alertname: RootbookBackupOld
        exp_alerts:
          - exp_labels: { severity: warning, instance: none }
            exp_annotations: { summary: none knows of no backup in the last three hours }
          - exp_labels: { severity: warning, instance: old }
            exp_annotations: { summary: old knows of no backup in the last three hours }

  - name: a store that is damaged or not tended
    interval: 1m
    input_series:
      - { series: 'rootbook_keeper_behind_seconds{instance="ledger-1", chore="sweep"}', values: 1000x2 }
      - { series: 'rootbook_keeper_behind_seconds{instance="ledger-1", chore="large_blocks"}', values: 20000x2 }
      - { series: 'rootbook_store_mended_total{instance="ledger-1"}', values: 0 1 1 }
      - { series: 'rootbook_store_faults{instance="ledger-2"}', values: 1x2 }
    alert_rule_test:
      - eval_time: 2m
        alertname: RootbookStoreUntended
        exp_alerts:
          - exp_labels: { severity: warning, instance: ledger-1, chore: sweep }
            exp_annotations: { summary: ledger-1 finds the store's sweep overdue }
      - eval_time: 2m
        alertname: RootbookStoreMended
        exp_alerts:
          - exp_labels: { severity: warning, instance: ledger-1 }
            exp_annotations: { summary: "ledger-1 found damage in the store, and mended it" }
      - eval_time: 2m
        alertname: RootbookStoreDamaged
        exp_alerts:
          - exp_labels: { severity: critical, instance: ledger-2 }
            exp_annotations: { summary: ledger-2 found damage in the store that it cannot mend }

  - name: a total beyond a limit is told at once, and one at its limit or with none is not
    interval: 5s
    input_series:
      - { series: 'rootbook_asset_owed{instance="auditor-1",asset="BTC"}', values: 99 100 1000100 1000100 }
      - { series: 'rootbook_asset_reserves{instance="auditor-1",asset="BTC"}', values: 100 100 100 NaN }
      - { series: 'rootbook_asset_jump{instance="auditor-1",asset="BTC"}', values: 0 0.05 10000 0 }
      - { series: 'rootbook_asset_jump_limit{instance="auditor-1",asset="BTC"}', values: 0.05x3 }
      - { series: 'rootbook_asset_owed{instance="auditor-1",asset="ETH"}', values: 0 0 500 500 }
      - { series: 'rootbook_asset_jump{instance="auditor-1",asset="ETH"}', values: 0 0 Inf Inf }
      - { series: 'rootbook_reserves_unreadable{instance="auditor-1"}', values: 0 1 0 1x10 }
    alert_rule_test:
      - { eval_time: 5s, alertname: RootbookTotalOverReserves }
      - { eval_time: 5s, alertname: RootbookTotalJumped }
      - { eval_time: 5s, alertname: RootbookReservesUnreadable }
      - eval_time: 10s
        alertname: RootbookTotalOverReserves
        exp_alerts:
          - exp_labels: { severity: critical, instance: auditor-1, asset: BTC }
            exp_annotations: { summary: More BTC is owed than the reserves hold }
      - eval_time: 10s
        alertname: RootbookTotalJumped
        exp_alerts:
          - exp_labels: { severity: critical, instance: auditor-1, asset: BTC }
            exp_annotations: { summary: One batch changed the total of BTC by more than its limit }
      - { eval_time: 15s, alertname: RootbookTotalOverReserves }
      - { eval_time: 15s, alertname: RootbookTotalJumped }
      - eval_time: 50s
        alertname: RootbookReservesUnreadable
        exp_alerts:
          - exp_labels: { severity: warning, instance: auditor-1 }
            exp_annotations: { summary: auditor-1 cannot read its reserves.csv }

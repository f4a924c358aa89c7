# Each alert has a section in docs/reference/alerts.md. They need the labels that
# `keelstone targets` gives, and their times suit one-second rounds.
#
# An agent on a dead machine sends nothing, not even that its series have ended. So the
# alerts that count nodes take only samples under 30 s old, and remember each node for an hour.
groups:
  - name: keelstone-service
    rules:
      - alert: KeelstoneRoundsStalled
        expr: max by (network) (changes(keelstone_gateway_round[1m])) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No round has been certified for over a minute."
          runbook: docs/reference/alerts.md#keelstoneroundsstalled
      - alert: KeelstoneQuorumAtRisk
        expr: |
          sum by (network) (
            (
              keelstone_node_ready{role="certifier"} and last_over_time(keelstone_node_ready[30s])
              unless on (network, node) keelstone_certifier_staffed == 0
            )
            or 0 * last_over_time(up{job="keelstone",role="certifier"}[1h])
          ) <= 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} seats are ready and checking, and rounds need five."
          runbook: docs/reference/alerts.md#keelstonequorumatrisk
      - alert: KeelstoneShardWithoutLeader
        expr: |
          sum by (network, shard) (
            (keelstone_aggregator_leader and last_over_time(keelstone_aggregator_leader[30s]))
            or 0 * last_over_time(up{job="keelstone",role="aggregator"}[1h])
          ) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader."
          runbook: docs/reference/alerts.md#keelstoneshardwithoutleader
      - alert: KeelstoneShardAtRisk
        # The best-informed gateway counts, since one that is cut off hears no replica.
        # A replica that a change has just started, and that is still copying, is no reason to wake anyone.
        # Nor is one that most seats expect to replace by themselves.
        expr: |
          max by (network, shard) (last_over_time(keelstone_gateway_spare_replicas[30s])) == 0
          unless on (network, shard) (
            keelstone_node_ready{role="aggregator"} == 0
            unless on (network, node) (time() - process_start_time_seconds > 3600)
            and on (network) changes(keelstone_roster_version[1h]) > 0
          )
          unless on (network, shard) sum by (network, shard) (last_over_time(keelstone_certifier_shard_mending[30s])) >= 5
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no replica to spare."
          runbook: docs/reference/alerts.md#keelstoneshardatrisk
      - alert: KeelstoneReplicaRepaired
        # The median, since two seats may lie. It outlasts the repair, which may be over before anyone looks.
        expr: quantile by (network) (0.5, max_over_time(keelstone_certifier_repairs[1h]) + increase(keelstone_certifier_repairs_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The seats are replacing a silent replica, or have done so in the last hour."
          runbook: docs/reference/alerts.md#keelstonereplicarepaired
      - alert: KeelstoneRepairStuck
        expr: |
          quantile by (network) (0.5, min_over_time(keelstone_certifier_repairs_blocked[5m])) > 0
          or quantile by (network) (0.5, min_over_time(keelstone_certifier_repairs[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: "A silent replica cannot be replaced, or its repair has taken an hour."
          runbook: docs/reference/alerts.md#keelstonerepairstuck
      - alert: KeelstoneNoSpare
        expr: quantile by (network) (0.5, keelstone_certifier_shards_without_spare) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards have a replica whose place no machine could take."
          runbook: docs/reference/alerts.md#keelstonenospare
      - alert: KeelstoneSlowSeat
        expr: quantile by (network, seat) (0.5, last_over_time(keelstone_aggregator_seat_reply_seconds[30s])) > 0.25 < 10
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.seat }} takes {{ $value | humanizeDuration }} to reply to most replicas."
          runbook: docs/reference/alerts.md#keelstoneslowseat
      - alert: KeelstoneNoGatewayReady
        expr: |
          sum by (network) (
            (keelstone_node_ready{role="gateway"} and last_over_time(keelstone_node_ready[30s]))
            or 0 * last_over_time(up{job="keelstone",role="gateway"}[1h])
          ) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No gateway is taking spends."
          runbook: docs/reference/alerts.md#keelstonenogatewayready
      - alert: KeelstoneGatewayClosed
        expr: |
          sum without (reason) (rate(keelstone_gateway_refusals_total{reason="unauthorized"}[2m])) > 0
          unless sum without (outcome) (rate(keelstone_gateway_spends_total{outcome="certified"}[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} refuses every spend as unauthorized."
          runbook: docs/reference/alerts.md#keelstonegatewayclosed
      - alert: KeelstoneGatewayFlooded
        expr: rate(keelstone_gateway_hung_up_total[2m]) + rate(keelstone_gateway_evicted_total[2m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} keeps closing its callers' connections."
          runbook: docs/reference/alerts.md#keelstonegatewayflooded
      - alert: KeelstoneCallerLimited
        expr: |
          sum by (network, holder, limit) (rate(keelstone_gateway_limited_total{limit=~"rate|quota"}[2m])) > 0
          or sum by (network, holder, limit) (rate(keelstone_gateway_limited_total{limit=~"device_.*"}[2m])) > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.holder }} keeps meeting its limit: {{ $labels.limit }}."
          runbook: docs/reference/alerts.md#keelstonecallerlimited
      - alert: KeelstoneShardFull
        expr: keelstone_aggregator_refusing == 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} refuses spends for lack of memory or disk."
          runbook: docs/reference/alerts.md#keelstoneshardfull
      - alert: KeelstoneSpendsFailing
        expr: |
          (
            sum by (network) (rate(keelstone_gateway_spends_total{outcome=~"expired|unknown"}[2m]))
            + sum by (network) (rate(keelstone_gateway_refusals_total{reason=~"overloaded|full|no_quorum"}[2m]))
          ) / sum by (network) (rate(keelstone_gateway_spends_total[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of spends fail for reasons that are not the client's."
          runbook: docs/reference/alerts.md#keelstonespendsfailing
      - alert: KeelstoneSlowProofs
        expr: histogram_quantile(0.99, sum by (network, le) (rate(keelstone_gateway_wait_seconds_bucket[2m]))) > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 wait for a proof is {{ $value | humanizeDuration }}."
          runbook: docs/reference/alerts.md#keelstoneslowproofs
      - alert: KeelstoneAttemptsFailing
        expr: sum by (network) (increase(keelstone_sequencer_failed_attempts_total[10m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "Attempts to certify keep failing."
          runbook: docs/reference/alerts.md#keelstoneattemptsfailing

  - name: keelstone-integrity
    rules:
      - alert: KeelstoneLogLost
        expr: keelstone_log_lost == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} cannot find any copy of an accepted entry, and has stopped."
          runbook: docs/reference/alerts.md#keelstoneloglost
      - alert: KeelstoneBadSlice
        expr: increase(keelstone_certifier_bad_slices_total[30m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} refused a shard's inserts as wrong."
          runbook: docs/reference/alerts.md#keelstonebadslice
      - alert: KeelstoneBadCertifier
        expr: max by (network, sender) (increase(keelstone_sequencer_bad_replies_total[30m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.sender }} sends replies that do not verify."
          runbook: docs/reference/alerts.md#keelstonebadcertifier
      - alert: KeelstoneSignerFailing
        expr: keelstone_certifier_signer_failing == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "An agent of {{ $labels.node }} does not sign."
          runbook: docs/reference/alerts.md#keelstonesignerfailing
      - alert: KeelstoneCertifierLostState
        expr: keelstone_certifier_lost_state_total > 0 and time() - process_start_time_seconds < 3600
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} started on damaged state."
          runbook: docs/reference/alerts.md#keelstonecertifierloststate
      - alert: KeelstoneDataDamaged
        expr: |
          (
            keelstone_aggregator_repairs_total + keelstone_leafstore_damage_total + keelstone_log_damaged_entries_total
          ) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has found damaged data since it started."
          runbook: docs/reference/alerts.md#keelstonedatadamaged

  - name: keelstone-nodes
    rules:
      - alert: KeelstoneNoTargets
        expr: absent(up{job="keelstone"})
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Prometheus knows of no Keelstone node."
          runbook: docs/reference/alerts.md#keelstonenotargets
      - alert: KeelstoneNodeDown
        # An agent on a dead machine reports nothing, so a node that has vanished counts for an hour.
        expr: |
          up{job="keelstone"} == 0
          or (last_over_time(up{job="keelstone",role!="learner"}[1h]) unless on (network, node) up{job="keelstone"})
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} does not answer scrapes."
          runbook: docs/reference/alerts.md#keelstonenodedown
      - alert: KeelstoneMachineProblem
        expr: keelstone_machine_problems > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.machine }} cannot run a node, or can take no new one."
          runbook: docs/reference/alerts.md#keelstonemachineproblem
      - alert: KeelstoneNodeStuck
        expr: keelstone_node_live == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} is running, but its logic does not answer."
          runbook: docs/reference/alerts.md#keelstonenodestuck
      - alert: KeelstoneNodeNotReady
        expr: keelstone_node_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has not been ready for ten minutes."
          runbook: docs/reference/alerts.md#keelstonenodenotready
      - alert: KeelstoneNodeRestarting
        expr: changes(process_start_time_seconds{job="keelstone"}[15m]) > 2
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} keeps restarting."
          runbook: docs/reference/alerts.md#keelstonenoderestarting
      - alert: KeelstoneDiskFilling
        expr: |
          keelstone_node_disk_free_bytes{role!="gateway"} < 2 * 2^30
          or keelstone_node_disk_free_bytes < 256 * 2^20
          or predict_linear(keelstone_node_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has under 2 GiB of disk (a gateway 256 MiB), or will fill it within six hours."
          runbook: docs/reference/alerts.md#keelstonediskfilling
      - alert: KeelstoneShardFilling
        expr: |
          min by (network, shard, resource) (
            label_replace(min_over_time(keelstone_aggregator_memory_days_left[15m]), "resource", "memory", "", "")
            or label_replace(min_over_time(keelstone_aggregator_disk_days_left[15m]), "resource", "disk", "", "")
          ) < 60
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: 'Shard {{ $labels.shard }} will fill its {{ $labels.resource }} in {{ $value | printf "%.0f" }} days.'
          runbook: docs/reference/alerts.md#keelstoneshardfilling
      - alert: KeelstoneMemoryNearCap
        expr: keelstone_aggregator_memory_bytes / (keelstone_node_memory_cap_bytes > 0) > 0.6
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The tree takes {{ $value | humanizePercentage }} of {{ $labels.node }}'s memory cap."
          runbook: docs/reference/alerts.md#keelstonememorynearcap
      - alert: KeelstoneSlowDisk
        expr: |
          histogram_quantile(0.99, rate(keelstone_log_sync_seconds_bucket[5m])) > 0.1
          or histogram_quantile(0.99, rate(keelstone_certifier_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} takes {{ $value | humanizeDuration }} to sync, at p99."
          runbook: docs/reference/alerts.md#keelstoneslowdisk
      - alert: KeelstonePeerQueueFull
        expr: sum without (lane, reason) (rate(keelstone_transport_dropped_messages_total{reason="queue_full"}[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} drops messages that its links cannot carry."
          runbook: docs/reference/alerts.md#keelstonepeerqueuefull
      - alert: KeelstoneMixedReleases
        expr: |
          sum without (reason) (rate(keelstone_transport_rejected_connections_total{reason="version"}[2m]))
          + rate(keelstone_transport_unknown_messages_total[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} has a peer of another release."
          runbook: docs/reference/alerts.md#keelstonemixedreleases
      - alert: KeelstonePeerMisbehaving
        expr: rate(keelstone_transport_rejected_connections_total{reason=~"message|slow"}[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} keeps hanging up on a peer ({{ $labels.reason }})."
          runbook: docs/reference/alerts.md#keelstonepeermisbehaving
      - alert: KeelstoneClockSkew
        expr: abs(keelstone_node_time_seconds - timestamp(keelstone_node_time_seconds)) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }}'s clock is {{ $value | humanizeDuration }} from Prometheus's."
          runbook: docs/reference/alerts.md#keelstoneclockskew
      # Each version is an alert of its own, so that silencing one hides no other.
      # The second half finds a change that fell in a gap between scrapes.
      - alert: KeelstoneRosterChanged
        expr: |
          count_values by (network) ("version",
            max by (network) (keelstone_roster_version) and on (network) changes(keelstone_roster_version[1h]) > 0
            or
            max by (network) (keelstone_roster_version) > max by (network) (max_over_time(keelstone_roster_version[1d] offset 1h))
          )
        labels: {severity: ticket}
        annotations:
          summary: "The roster changed to version {{ $labels.version }}."
          runbook: docs/reference/alerts.md#keelstonerosterchanged
      - alert: KeelstoneUnplannedChange
        # A thief of the operator's key can sign a roster, but cannot write a file of targets.
        # So a node that he replaces stays a target, and is down.
        expr: |
          count by (network) (
            up{job="keelstone"} == 0 and max_over_time(up{job="keelstone"}[1h]) == 1
            and on (network) changes(keelstone_roster_version[1h]) > 0
          )
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The roster changed, and {{ $value }} nodes that Prometheus still expects are gone."
          runbook: docs/reference/alerts.md#keelstoneunplannedchange
      - alert: KeelstoneNewHost
        # Discovered targets follow a thief's roster too. But he must then name a host of his own, as no repair does.
        expr: |
          count by (network, host) (up{job="keelstone",host!=""})
          unless count by (network, host) (last_over_time(up{job="keelstone"}[1d] offset 15m))
          and on (network) last_over_time(up{job="keelstone",host!=""}[1d] offset 20m)
        labels: {severity: page}
        annotations:
          summary: "The roster has a new host, {{ $labels.host }}."
          runbook: docs/reference/alerts.md#keelstonenewhost
      - alert: KeelstoneRosterBehind
        expr: keelstone_roster_version < on (network) group_left max by (network) (keelstone_roster_version)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} still uses an old roster."
          runbook: docs/reference/alerts.md#keelstonerosterbehind
      - alert: KeelstoneCertificateExpiring
        expr: (keelstone_gateway_certificate_expiry_seconds > 0) - time() < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }}'s TLS certificate expires in {{ $value | humanizeDuration }}."
          runbook: docs/reference/alerts.md#keelstonecertificateexpiring
      - alert: KeelstoneArchiveMissing
        expr: max by (network) (keelstone_aggregator_archive_missing) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The network has no archive."
          runbook: docs/reference/alerts.md#keelstonearchivemissing
      - alert: KeelstoneArchiveLagging
        expr: min by (network, shard) (keelstone_aggregator_archive_lag_seconds and keelstone_node_ready == 1) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive is {{ $value | humanizeDuration }} behind shard {{ $labels.shard }}."
          runbook: docs/reference/alerts.md#keelstonearchivelagging
      - alert: KeelstoneLastSecondsFilling
        expr: max by (network) (keelstone_certifier_kept_bytes / keelstone_certifier_kept_limit_bytes) > 0.1
        labels: {severity: page}
        annotations:
          summary: "Spends that wait for the archive fill {{ $value | humanizePercentage }} of a checker's room."
          runbook: docs/reference/alerts.md#keelstonelastsecondsfilling
      - alert: KeelstoneLastSecondsFull
        expr: max by (network) (keelstone_certifier_kept_short_shards) > 0
        labels: {severity: page}
        annotations:
          summary: "A certifier or checker has no room to keep more spends for the archive."
          runbook: docs/reference/alerts.md#keelstonelastsecondsfull
      - alert: KeelstoneArchiveErrors
        expr: increase(keelstone_aggregator_archive_errors_total[5m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} keeps failing to use the archive."
          runbook: docs/reference/alerts.md#keelstonearchiveerrors
      - alert: KeelstoneArchiveWithoutBase
        expr: max by (network, shard) (max_over_time(keelstone_aggregator_archive_baseless_subtrees[5m])) > 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "The archive has no whole base of shard {{ $labels.shard }}."
          runbook: docs/reference/alerts.md#keelstonearchivewithoutbase
      - alert: KeelstoneArchiveHoles
        expr: max by (network, shard) (increase(keelstone_aggregator_archive_holes_total[1h]) + increase(keelstone_aggregator_archive_gaps_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The archive has lost or damaged something of shard {{ $labels.shard }}."
          runbook: docs/reference/alerts.md#keelstonearchiveholes
      - alert: KeelstoneArchiveDamaged
        expr: max by (network, shard) (keelstone_aggregator_archive_damaged) == 1
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "A hole in shard {{ $labels.shard }}'s archive is not mended yet."
          runbook: docs/reference/alerts.md#keelstonearchivedamaged
      - alert: KeelstoneArchiveFewFiles
        expr: max by (network) (keelstone_aggregator_archive_few_files) == 1
        labels: {severity: ticket}
        annotations:
          summary: "The archive's file system is running out of inodes."
          runbook: docs/reference/alerts.md#keelstonearchivefewfiles
      - alert: KeelstoneArchiveNotPruned
        expr: min by (network) (keelstone_aggregator_archive_unpruned_seconds) > 86400
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "No prune of the archive has finished for {{ $value | humanizeDuration }}."
          runbook: docs/reference/alerts.md#keelstonearchivenotpruned
      - alert: KeelstoneBackupOld
        expr: time() - max by (network, shard) (keelstone_node_backup_time_seconds{role="aggregator"}) > 2 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} has had no backup for two days."
          runbook: docs/reference/alerts.md#keelstonebackupold

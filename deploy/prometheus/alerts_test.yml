# promtool test rules deploy/prometheus/alerts_test.yml
# Each case lists every alert that fires, so it also shows which stay quiet.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: nothing is scraped
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KeelstoneNoTargets"}', value: 1}

  - name: nodes that are down export nothing, and still count as not ready
    interval: 15s
    input_series:
      - {series: 'up{job="keelstone",network="n",role="certifier",node="certifier-0"}', values: 0x20}
      - {series: 'up{job="keelstone",network="n",role="aggregator",shard="0",node="aggregator-0-0"}', values: 0x20}
      - {series: 'up{job="keelstone",network="n",role="gateway",node="gateway-0"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KeelstoneNodeDown"}', value: 3}
          - {labels: '{alertname="KeelstoneQuorumAtRisk"}', value: 1}
          - {labels: '{alertname="KeelstoneShardWithoutLeader"}', value: 1}
          - {labels: '{alertname="KeelstoneNoGatewayReady"}', value: 1}

  - name: a shard with no replica to spare pages, but not for a restart or for one gateway's broken link
    interval: 15s
    input_series:
      - {series: 'up{job="keelstone",network="n",node="gateway-0"}', values: 1x20}
      - {series: 'keelstone_gateway_spare_replicas{network="n",node="gateway-0",shard="0"}', values: 0x20}
      - {series: 'keelstone_gateway_spare_replicas{network="n",node="gateway-1",shard="0"}', values: 1x20}
      - {series: 'keelstone_gateway_spare_replicas{network="n",node="gateway-0",shard="1"}', values: 1 0x19}
      - {series: 'keelstone_gateway_spare_replicas{network="n",node="gateway-2",shard="1"}', values: "1"}
      - {series: 'keelstone_gateway_spare_replicas{network="n",node="gateway-0",shard="2"}', values: 1x8 0x4 1x6}
    promql_expr_test:
      - expr: count by (alertname, shard, severity) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KeelstoneShardAtRisk",shard="1",severity="page"}', value: 1}

  - name: a replica that copies after a change pages only if it takes an hour
    interval: 15s
    input_series:
      - {series: 'keelstone_roster_version{network="n",node="gateway-0"}', values: 1x3 2x300}
      - {series: 'keelstone_gateway_spare_replicas{network="n",node="gateway-0",shard="0"}', values: 1x3 0x300}
      - {series: 'keelstone_gateway_spare_replicas{network="n",node="gateway-0",shard="1"}', values: 1x3 0x300}
      - {series: 'keelstone_node_ready{network="n",role="aggregator",node="aggregator-0-1",shard="0"}', values: 1x3 0x300}
      - {series: 'process_start_time_seconds{network="n",node="aggregator-0-1"}', values: 0x3 60x300}
    promql_expr_test:
      - expr: count by (shard) (ALERTS{alertstate="firing",alertname="KeelstoneShardAtRisk"})
        eval_time: 30m
        exp_samples:
          - {labels: '{shard="1"}', value: 1}
      - expr: count(ALERTS{alertstate="firing",alertname="KeelstoneShardAtRisk"})
        eval_time: 65m
        exp_samples:
          - {labels: '{}', value: 2}

  - name: a change pages only if the targets are not written again
    interval: 15s
    input_series:
      - {series: 'keelstone_roster_version{network="planned",node="a"}', values: 1x7 2x120}
      - {series: 'up{job="keelstone",network="planned",node="b",instance="old"}', values: 1x7 0x20 stale}
      - {series: 'up{job="keelstone",network="planned",node="b",instance="new"}', values: _x29 1x100}
      - {series: 'keelstone_roster_version{network="stolen",node="a"}', values: 1x7 2x120}
      - {series: 'up{job="keelstone",network="stolen",node="b"}', values: 1x7 0x120}
      - {series: 'keelstone_roster_version{network="unchanged",node="a"}', values: 1x128}
      - {series: 'up{job="keelstone",network="unchanged",node="b"}', values: 1x7 0x120}
    promql_expr_test:
      - expr: count by (alertname, network) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelstoneUnplannedChange",network="stolen"}', value: 1}

  - name: a seat is slow only if most replicas find it so
    interval: 15s
    input_series:
      - {series: 'up{job="keelstone",network="n",node="aggregator-0-0"}', values: 1x20}
      - {series: 'keelstone_aggregator_seat_reply_seconds{network="n",node="aggregator-0-0",seat="certifier-1"}', values: 0.7x20}
      - {series: 'keelstone_aggregator_seat_reply_seconds{network="n",node="aggregator-0-1",seat="certifier-1"}', values: 0.03x20}
      - {series: 'keelstone_aggregator_seat_reply_seconds{network="n",node="aggregator-0-2",seat="certifier-1"}', values: 0.03x20}
      - {series: 'keelstone_aggregator_seat_reply_seconds{network="n",node="aggregator-0-0",seat="certifier-2"}', values: 0.7x20}
      - {series: 'keelstone_aggregator_seat_reply_seconds{network="n",node="aggregator-0-1",seat="certifier-2"}', values: 0.7x20}
      - {series: 'keelstone_aggregator_seat_reply_seconds{network="n",node="aggregator-0-2",seat="certifier-2"}', values: 0.7x20}
    promql_expr_test:
      - expr: count by (alertname, seat) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="KeelstoneSlowSeat",seat="certifier-2"}', value: 1}

  - name: a seat with no working checker does not count
    interval: 15s
    input_series:
      - {series: 'up{job="keelstone",network="n",role="certifier",node="certifier-0"}', values: 1x20}
      - {series: 'keelstone_node_ready{network="n",role="certifier",node="certifier-0"}', values: 1x20}
      - {series: 'keelstone_node_ready{network="n",role="certifier",node="certifier-1"}', values: 1x20}
      - {series: 'keelstone_node_ready{network="n",role="certifier",node="certifier-2"}', values: 1x20}
      - {series: 'keelstone_node_ready{network="n",role="certifier",node="certifier-3"}', values: 1x20}
      - {series: 'keelstone_node_ready{network="n",role="certifier",node="certifier-4"}', values: 1x20}
      - {series: 'keelstone_node_ready{network="n",role="certifier",node="certifier-5"}', values: 1x20}
      - {series: 'keelstone_certifier_staffed{network="n",role="certifier",node="certifier-0"}', values: 1x7 0x12}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="KeelstoneQuorumAtRisk"}', value: 1}

  - name: rounds stop after five minutes, and invalid spends are the client's own fault
    interval: 15s
    input_series:
      - {series: 'up{job="keelstone",network="n"}', values: 1x60}
      - {series: 'keelstone_gateway_round{network="n"}', values: 0+15x20 300x40}
      - {series: 'keelstone_gateway_spends_total{network="n",outcome="refused"}', values: 0+100x60}
      - {series: 'keelstone_gateway_spends_total{network="n",outcome="unknown"}', values: 0x60}
      - {series: 'keelstone_gateway_refusals_total{network="n",reason="invalid"}', values: 0+100x20 2000x40}
      - {series: 'keelstone_gateway_refusals_total{network="n",reason="no_quorum"}', values: 0x20 100+100x39}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="KeelstoneRoundsStalled"}', value: 1}
          - {labels: '{alertname="KeelstoneSpendsFailing"}', value: 1}

  - name: no cap and no certificate set off nothing, and a near cap and a near expiry do
    interval: 1m
    input_series:
      - {series: 'up{job="keelstone"}', values: 1x20}
      - {series: 'keelstone_aggregator_memory_bytes{node="a"}', values: 700x20}
      - {series: 'keelstone_node_memory_cap_bytes{node="a"}', values: 0x20}
      - {series: 'keelstone_aggregator_memory_bytes{node="b"}', values: 700x20}
      - {series: 'keelstone_node_memory_cap_bytes{node="b"}', values: 1000x20}
      - {series: 'keelstone_gateway_certificate_expiry_seconds{node="c"}', values: 0x20}
      - {series: 'keelstone_gateway_certificate_expiry_seconds{node="d"}', values: 86400x20}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeelstoneMemoryNearCap",node="b"}', value: 1}
          - {labels: '{alertname="KeelstoneCertificateExpiring",node="d"}', value: 1}

  - name: a shard is filling if any replica is, through a restart, and not for an hour's dip or before it knows
    interval: 1m
    input_series:
      - {series: 'up{job="keelstone"}', values: 1x130}
      - {series: 'keelstone_aggregator_memory_days_left{node="a",shard="0"}', values: 400x130}
      - {series: 'keelstone_aggregator_memory_days_left{node="b",shard="0"}', values: 50x130}
      - {series: 'keelstone_aggregator_disk_days_left{node="b",shard="0"}', values: 900x130}
      - {series: 'keelstone_aggregator_disk_days_left{node="c",shard="1"}', values: 30x60 stale _x5 NaN NaN 30x62}
      - {series: 'keelstone_aggregator_disk_days_left{node="d",shard="2"}', values: 70x60 55x70}
      - {series: 'keelstone_aggregator_disk_days_left{node="e",shard="3"}', values: NaN+0x130}
    promql_expr_test:
      - expr: count by (alertname, shard, resource) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="KeelstoneShardFilling",shard="0",resource="memory"}', value: 1}
          - {labels: '{alertname="KeelstoneShardFilling",shard="1",resource="disk"}', value: 1}

  - name: a gateway is closed only if it certifies nothing, and flooded only if that lasts
    interval: 1m
    input_series:
      - {series: 'up{job="keelstone"}', values: 1x20}
      - {series: 'keelstone_gateway_refusals_total{node="a",reason="unauthorized"}', values: 0+10x20}
      - {series: 'keelstone_gateway_spends_total{node="a",outcome="certified"}', values: 0x20}
      - {series: 'keelstone_gateway_hung_up_total{node="a"}', values: 0x10 5x9}
      - {series: 'keelstone_gateway_evicted_total{node="a"}', values: 0x20}
      - {series: 'keelstone_gateway_refusals_total{node="b",reason="unauthorized"}', values: 0+10x20}
      - {series: 'keelstone_gateway_spends_total{node="b",outcome="certified"}', values: 0+10x20}
      - {series: 'keelstone_gateway_hung_up_total{node="b"}', values: 0x20}
      - {series: 'keelstone_gateway_evicted_total{node="b"}', values: 0+10x20}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeelstoneGatewayClosed",node="a"}', value: 1}
          - {labels: '{alertname="KeelstoneGatewayFlooded",node="b"}', value: 1}

  - name: a maker at its limit is named, and one device that meets its own now and then is not
    interval: 1m
    input_series:
      - {series: 'up{job="keelstone"}', values: 1x20}
      - {series: 'keelstone_gateway_limited_total{holder="acme",limit="rate"}', values: 0+10x20}
      - {series: 'keelstone_gateway_limited_total{holder="acme",limit="device_rate"}', values: 0+10x20}
      - {series: 'keelstone_gateway_limited_total{holder="other",limit="device_rate"}', values: 0+6000x20}
    promql_expr_test:
      - expr: count by (alertname, holder, limit) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeelstoneCallerLimited",holder="acme",limit="rate"}', value: 1}
          - {labels: '{alertname="KeelstoneCallerLimited",holder="other",limit="device_rate"}', value: 1}

  - name: an archive lags only if every ready replica says so
    interval: 1m
    input_series:
      - {series: 'up{job="keelstone"}', values: 1x130}
      - {series: 'keelstone_aggregator_archive_missing{network="bare"}', values: 1x130}
      - {series: 'keelstone_aggregator_archive_lag_seconds{shard="0",node="cut-off"}', values: 0+60x130}
      - {series: 'keelstone_aggregator_archive_errors_total{shard="0",node="cut-off"}', values: 0+15x130}
      - {series: 'keelstone_aggregator_archive_errors_total{shard="1",node="leader"}', values: 0x120 3x10}
      - {series: 'keelstone_node_ready{shard="0",node="cut-off"}', values: 1x130}
      - {series: 'keelstone_aggregator_archive_lag_seconds{shard="0",node="writer"}', values: 1x130}
      - {series: 'keelstone_node_ready{shard="0",node="writer"}', values: 1x130}
      - {series: 'keelstone_aggregator_archive_lag_seconds{shard="1",node="leader"}', values: 0+60x130}
      - {series: 'keelstone_node_ready{shard="1",node="leader"}', values: 1x130}
      - {series: 'keelstone_aggregator_archive_lag_seconds{shard="1",node="loading"}', values: 0x130}
      - {series: 'keelstone_node_ready{shard="1",node="loading"}', values: 0x130}
      - {series: 'keelstone_aggregator_archive_baseless_subtrees{shard="0"}', values: 100x10 0x120}
      - {series: 'keelstone_aggregator_archive_baseless_subtrees{shard="2"}', values: 100x130}
      - {series: 'keelstone_aggregator_archive_holes_total{shard="0"}', values: 0x100 1x30}
      - {series: 'keelstone_aggregator_archive_gaps_total{shard="0"}', values: 0x130}
      - {series: 'keelstone_aggregator_archive_damaged{shard="0"}', values: 0x100 1x5 0x25}
      - {series: 'keelstone_aggregator_archive_damaged{shard="2"}', values: 0x60 1x70}
      - {series: 'keelstone_aggregator_archive_few_files{network="crowded",shard="0"}', values: 0x120 1x10}
    promql_expr_test:
      - expr: count by (alertname, network, shard) (ALERTS{alertstate="firing",alertname=~"KeelstoneArchive.*"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="KeelstoneArchiveMissing",network="bare"}', value: 1}
          - {labels: '{alertname="KeelstoneArchiveErrors",shard="0"}', value: 1}
          - {labels: '{alertname="KeelstoneArchiveLagging",shard="1"}', value: 1}
          - {labels: '{alertname="KeelstoneArchiveWithoutBase",shard="2"}', value: 1}
          - {labels: '{alertname="KeelstoneArchiveHoles",shard="0"}', value: 1}
          - {labels: '{alertname="KeelstoneArchiveDamaged",shard="2"}', value: 1}
          - {labels: '{alertname="KeelstoneArchiveFewFiles",network="crowded"}', value: 1}

  - name: a prune that has stopped gets a ticket, and one that runs, or is about to, does not
    interval: 1m
    input_series:
      - {series: 'keelstone_aggregator_archive_unpruned_seconds{network="stopped",node="a"}', values: 86000+60x180}
      - {series: 'keelstone_aggregator_archive_unpruned_seconds{network="stopped",node="starting"}', values: NaN+0x180}
      - {series: 'keelstone_aggregator_archive_unpruned_seconds{network="hourly",node="a"}', values: 0+60x59 0+60x59 0+60x60}
      - {series: 'keelstone_aggregator_archive_unpruned_seconds{network="hourly",node="cut-off"}', values: 90000+60x180}
      - {series: 'keelstone_aggregator_archive_unpruned_seconds{network="just-archived",node="a"}', values: 9000000+60x80 0+60x99}
      - {series: 'keelstone_aggregator_archive_unpruned_seconds{network="no-archive",node="a"}', values: NaN+0x180}
    promql_expr_test:
      - expr: count by (network) (ALERTS{alertstate="firing",alertname="KeelstoneArchiveNotPruned"})
        eval_time: 75m
        exp_samples: []
      - expr: count by (network) (ALERTS{alertstate="firing",alertname="KeelstoneArchiveNotPruned"})
        eval_time: 170m
        exp_samples:
          - {labels: '{network="stopped"}', value: 1}

  - name: checkers page while most of their room is free, and again once it has run out
    interval: 1m
    input_series:
      - {series: 'keelstone_certifier_kept_limit_bytes{network="sound"}', values: 1000x5}
      - {series: 'keelstone_certifier_kept_bytes{network="sound"}', values: 10x5}
      - {series: 'keelstone_certifier_kept_short_shards{network="sound"}', values: 0x5}
      - {series: 'keelstone_certifier_kept_limit_bytes{network="lagging"}', values: 1000x5}
      - {series: 'keelstone_certifier_kept_bytes{network="lagging"}', values: 10x4 150}
      - {series: 'keelstone_certifier_kept_short_shards{network="full"}', values: 0x4 1}
    promql_expr_test:
      - expr: count by (alertname, network) (ALERTS{alertstate="firing",alertname=~"KeelstoneLastSeconds.*"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="KeelstoneLastSecondsFilling",network="lagging"}', value: 1}
          - {labels: '{alertname="KeelstoneLastSecondsFull",network="full"}', value: 1}

  - name: strangers at the peer port set off nothing, and another release and a slow peer do
    interval: 1m
    input_series:
      - {series: 'up{job="keelstone"}', values: 1x20}
      - {series: 'keelstone_transport_rejected_connections_total{node="a",reason="handshake"}', values: 0+10x20}
      - {series: 'keelstone_transport_rejected_connections_total{node="a",reason="version"}', values: 0x20}
      - {series: 'keelstone_transport_unknown_messages_total{node="a"}', values: 0x20}
      - {series: 'keelstone_transport_rejected_connections_total{node="b",reason="version"}', values: 0+10x20}
      - {series: 'keelstone_transport_unknown_messages_total{node="b"}', values: 0x20}
      - {series: 'keelstone_transport_rejected_connections_total{node="c",reason="slow"}', values: 0+10x20}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeelstoneMixedReleases",node="b"}', value: 1}
          - {labels: '{alertname="KeelstonePeerMisbehaving",node="c"}', value: 1}

  - name: a node whose agent falls silent is down, and one that has moved is not
    interval: 1m
    input_series:
      - {series: 'up{job="keelstone",node="a"}', values: 1x3}
      - {series: 'up{job="keelstone",node="b",instance="old"}', values: 1x3}
      - {series: 'up{job="keelstone",node="b",instance="new"}', values: _x3 1x20}
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="KeelstoneNodeDown",node="a"}', value: 1}

  - name: each new roster fires for an hour, also after a gap, and a restart does not
    interval: 1m
    input_series:
      - {series: 'up{job="keelstone"}', values: 1x300}
      - {series: 'keelstone_roster_version{network="n",node="a"}', values: 1x9 2x9 3x69 _x90 4x99}
      - {series: 'keelstone_roster_version{network="quiet",node="a"}', values: 7x9 _x10 7x280}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 9m
      - expr: count by (alertname, network, version) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="KeelstoneRosterChanged",network="n",version="2"}', value: 1}
      - expr: count by (alertname, network, version) (ALERTS{alertstate="firing"})
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="KeelstoneRosterChanged",network="n",version="3"}', value: 1}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 85m
      - expr: count by (alertname, network, version) (ALERTS{alertstate="firing"})
        eval_time: 185m
        exp_samples:
          - {labels: '{alertname="KeelstoneRosterChanged",network="n",version="4"}', value: 1}

  - name: machines that die with their agents send nothing more, and still page
    interval: 15s
    input_series:
      - {series: 'up{job="keelstone",network="n",role="aggregator",shard="1",node="aggregator-1-0"}', values: 1x4}
      - {series: 'keelstone_aggregator_leader{job="keelstone",network="n",role="aggregator",shard="1",node="aggregator-1-0"}', values: 1x4}
      - {series: 'up{job="keelstone",network="n",role="gateway",node="gateway-0"}', values: 1x4}
      - {series: 'keelstone_node_ready{job="keelstone",network="n",role="gateway",node="gateway-0"}', values: 1x4}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page",alertname!="KeelstoneNoTargets"})
        eval_time: 3m
        exp_samples: &dead
          - {labels: '{alertname="KeelstoneShardWithoutLeader"}', value: 1}
          - {labels: '{alertname="KeelstoneNoGatewayReady"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="page",alertname!="KeelstoneNoTargets"})
        eval_time: 20m
        exp_samples: *dead

  - name: an agent that stays broken pages, and one that restarts does not
    interval: 15s
    input_series:
      - {series: 'keelstone_certifier_signer_failing{node="certifier-0"}', values: 0 1x10}
      - {series: 'keelstone_certifier_signer_failing{node="certifier-1"}', values: 0x5 1 1 0x3}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertstate="firing",alertname="KeelstoneSignerFailing"})
        eval_time: 105s
        exp_samples:
          - {labels: '{node="certifier-0"}', value: 1}

  - name: a gateway, which stores next to nothing, may have a small disk
    interval: 15s
    input_series:
      - {series: 'keelstone_node_disk_free_bytes{role="gateway",node="gateway-0"}', values: 2000000000x80}
      - {series: 'keelstone_node_disk_free_bytes{role="gateway",node="gateway-1"}', values: 100000000x80}
      - {series: 'keelstone_node_disk_free_bytes{role="certifier",node="certifier-0"}', values: 2000000000x80}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertstate="firing",alertname="KeelstoneDiskFilling"})
        eval_time: 18m
        exp_samples:
          - {labels: '{node="gateway-1"}', value: 1}
          - {labels: '{node="certifier-0"}', value: 1}

  - name: a new host pages, but not a new network, or a learner that comes to a known host and goes
    interval: 1m
    input_series:
      - {series: 'up{job="keelstone",network="n",role="machine",node="machine-a",host="a"}', values: 1x60}
      - {series: 'up{job="keelstone",network="n",role="learner",node="learner-0-1",host="a"}', values: _x25 1x3 stale}
      - {series: 'up{job="keelstone",network="n",role="aggregator",node="aggregator-0-1",host="b"}', values: _x40 1x20}
      - {series: 'keelstone_machine_problems{network="n",machine="a"}', values: 0x37 1x20}
    promql_expr_test:
      - {expr: &new 'count by (alertname, host) (ALERTS{alertstate="firing",alertname=~"Keelstone(NewHost|NodeDown|MachineProblem)"})', eval_time: 10m, exp_samples: []}
      - {expr: *new, eval_time: 27m, exp_samples: []}
      - {expr: *new, eval_time: 35m, exp_samples: []}
      - expr: *new
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="KeelstoneNewHost",host="b"}', value: 1}
          - {labels: '{alertname="KeelstoneMachineProblem"}', value: 1}

  - name: a repair gets a ticket, and wakes somebody only if it is stuck
    interval: 15s
    input_series:
      - {series: 'keelstone_gateway_spare_replicas{network="mending",shard="0"}', values: 1x40 0x40}
      - {series: 'keelstone_gateway_spare_replicas{network="stuck",shard="0"}', values: 1x40 0x40}
      - {series: 'keelstone_certifier_shard_mending{network="mending",shard="0",node="0"}', values: 0x40 1x40}
      - {series: 'keelstone_certifier_shard_mending{network="mending",shard="0",node="1"}', values: 0x40 1x40}
      - {series: 'keelstone_certifier_shard_mending{network="mending",shard="0",node="2"}', values: 0x40 1x40}
      - {series: 'keelstone_certifier_shard_mending{network="mending",shard="0",node="3"}', values: 0x40 1x40}
      - {series: 'keelstone_certifier_shard_mending{network="mending",shard="0",node="4"}', values: 0x40 1x40}
      - {series: 'keelstone_certifier_shard_mending{network="stuck",shard="0",node="liar"}', values: 1x80}
      - {series: 'keelstone_certifier_repairs{network="mending"}', values: 0x60 1x20}
      - {series: 'keelstone_certifier_repairs_total{network="mending"}', values: 0x80}
      - {series: 'keelstone_certifier_repairs{network="quick"}', values: 0x80}
      - {series: 'keelstone_certifier_repairs_total{network="quick"}', values: 0x40 1x40}
      - {series: 'keelstone_certifier_repairs_blocked{network="mending"}', values: 0x76 1x4}
      - {series: 'keelstone_certifier_repairs_blocked{network="stuck"}', values: 0x50 1x30}
      - {series: 'keelstone_certifier_shards_without_spare{network="stuck"}', values: 2x80}
      - {series: 'keelstone_certifier_shards_without_spare{network="mending"}', values: 0x60 1x20}
    promql_expr_test:
      - expr: count by (alertname, network) (ALERTS{alertstate="firing",network!=""})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="KeelstoneReplicaRepaired",network="mending"}', value: 1}
          - {labels: '{alertname="KeelstoneReplicaRepaired",network="quick"}', value: 1}
          - {labels: '{alertname="KeelstoneShardAtRisk",network="stuck"}', value: 1}
          - {labels: '{alertname="KeelstoneRepairStuck",network="stuck"}', value: 1}
          - {labels: '{alertname="KeelstoneNoSpare",network="stuck"}', value: 1}

# Input of "promtool test rules".
rule_files: [../../../../docs/alerts.yml]
evaluation_interval: 1m
tests:
  - name: one warning before day 30 from two replicas, and then one critical alert
    interval: 1m
    input_series:
      - series: pathseal_ledger_key_age_seconds{instance="repo1",member="64500"}
        values: 2419100 2419300 2592100 60
      - series: pathseal_ledger_key_age_seconds{instance="repo2",member="64500"}
        values: 2419100 2419300 2592100 60
      - series: pathseal_alarm{instance="repo1",code="ledger_key_due",severity="warning"}
        values: 1x10
    promql_expr_test:
      - {expr: ALERTS, eval_time: 0m, exp_samples: []}
      - expr: ALERTS
        eval_time: 1m
        exp_samples: [{labels: 'ALERTS{alertname="PathsealMemberKeyDue",alertstate="firing",member="64500",severity="warning"}', value: 1}]
      - expr: ALERTS
        eval_time: 2m
        exp_samples: [{labels: 'ALERTS{alertname="PathsealMemberKeyOverdue",alertstate="firing",member="64500",severity="critical"}', value: 1}]
      - {expr: ALERTS, eval_time: 3m, exp_samples: []}

  - name: a freeze
    interval: 1m
    input_series:
      - series: pathseal_ledger_schedule_frozen{instance="repo1",member="64500"}
        values: 0 1
    promql_expr_test:
      - {expr: ALERTS, eval_time: 0m, exp_samples: []}
      - expr: ALERTS
        eval_time: 1m
        exp_samples: [{labels: 'ALERTS{alertname="PathsealMemberScheduleFrozen",alertstate="firing",member="64500",severity="warning"}', value: 1}]

  - name: an emergency between two scrapes and a revocation by the federation, but no restart of a replica
    interval: 1m
    input_series:
      - series: pathseal_ledger_emergencies_total{instance="repo1"}
        values: 3x39 4x80
      - series: pathseal_ledger_emergencies_total{instance="repo2"}
        values: 3x34 0 0 3x2 4x80
      - series: pathseal_ledger_federation_revocations_total{instance="repo1"}
        values: 0x79 1x40
    promql_expr_test:
      - {expr: ALERTS, eval_time: 39m, exp_samples: []}
      - expr: ALERTS
        eval_time: 40m
        exp_samples: &emergency [{labels: 'ALERTS{alertname="PathsealEmergency",alertstate="firing",severity="warning"}', value: 1}]
      - {expr: ALERTS, eval_time: 71m, exp_samples: []}
      - {expr: ALERTS, eval_time: 80m, exp_samples: *emergency}

  - name: an emergency soon after the first scrape, but no restart of a replica
    interval: 1m
    input_series:
      - series: pathseal_ledger_emergencies_total{instance="repo1"}
        values: 3x4 4
      - series: pathseal_ledger_emergencies_total{instance="repo2"}
        values: 3 0 3x2 4
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - {expr: ALERTS, eval_time: 5m, exp_samples: *emergency}

  - name: an emergency that is unfinished after half of its hour
    interval: 1m
    input_series:
      - series: pathseal_ledger_emergency_age_seconds{instance="repo1",member="64500"}
        values: 1750 1810
    promql_expr_test:
      - {expr: ALERTS, eval_time: 0m, exp_samples: []}
      - expr: ALERTS
        eval_time: 1m
        exp_samples: [{labels: 'ALERTS{alertname="PathsealEmergencyUnfinished",alertstate="firing",member="64500",severity="critical"}', value: 1}]

  - name: an alarm keeps its severity
    interval: 1m
    input_series:
      - series: pathseal_alarm{instance="r1",code="peer_down",severity="warning"}
        values: 1x10
    promql_expr_test:
      - expr: ALERTS
        eval_time: 6m
        exp_samples: [{labels: 'ALERTS{alertname="PathsealAlarm",alertstate="firing",code="peer_down",instance="r1",severity="warning"}', value: 1}]

  - name: a gate that is held without holdouts
    interval: 1m
    input_series:
      - series: pathseal_alarm{instance="ca",code="gate_held",severity="warning"}
        values: 1x40
      - series: pathseal_ca_gate_holdouts{instance="ca",router="r1"}
        values: 0x40
    promql_expr_test:
      - expr: ALERTS
        eval_time: 31m
        exp_samples: [{labels: 'ALERTS{alertname="PathsealGateHeld",alertstate="firing",code="gate_held",instance="ca",severity="warning"}', value: 1}]

  - name: a manifest with a lifetime of three days alerts only with its CA's alarm
    interval: 1m
    input_series:
      - series: pathseal_ca_manifest_expiry_timestamp_seconds{instance="ca"}
        values: 259200x2
      - series: pathseal_alarm{instance="ca",code="manifest_expiring",severity="critical"}
        values: _ 1
    promql_expr_test:
      - {expr: ALERTS, eval_time: 0m, exp_samples: []}
      - expr: ALERTS
        eval_time: 1m
        exp_samples: [{labels: 'ALERTS{alertname="PathsealManifestExpiring",alertstate="firing",instance="ca",severity="critical"}', value: 1}]

  - name: a best route that loses its signatures, but no restart of the router
    interval: 1m
    input_series:
      - series: pathseal_router_signature_losses_total{instance="r1"}
        values: 7x4 0x4 1x30
      - series: pathseal_router_signature_losses_total{instance="r2"}
        values: 7x4 3x35
      - series: process_start_time_seconds{instance="r2"}
        values: -9000x4 270x35
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: ALERTS
        eval_time: 10m
        exp_samples: [{labels: 'ALERTS{alertname="PathsealSignaturesLost",alertstate="firing",instance="r1",severity="warning"}', value: 1}]
      - {expr: ALERTS, eval_time: 26m, exp_samples: []}

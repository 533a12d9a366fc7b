# Example Prometheus alert rules. monitoring.md says how to load them.
groups:
  - name: pathseal
    rules:
      - alert: PathsealNodeDown
        expr: up{job="pathseal"} == 0 or pathseal_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
      - alert: PathsealViewStale
        expr: pathseal_router_view_fresh == 0 or pathseal_cache_view_age_seconds >= 2 * pathseal_cycle_seconds
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no view younger than two cycles and may have missed a revocation"
      - alert: PathsealRouterNotSigning
        expr: pathseal_router_signing == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no usable key and sends its routes unsigned"
      - alert: PathsealKeyOverdue
        expr: pathseal_ca_key_overdue == 1
        labels: {severity: warning}
        annotations:
          summary: "The key of {{ $labels.router }} is older than key_lifetime"
      - alert: PathsealGateHeld
        expr: >-
          pathseal_ca_gate_holdouts > 0
          or on (job, instance) pathseal_alarm{code="gate_held"} == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A rollover of {{ $labels.instance }} is held at a gate; 'pathseal rollover status' says why"
      - alert: PathsealManifestExpiring
        expr: pathseal_ca_manifest_expiry_timestamp_seconds - time() and ignoring (code, severity) pathseal_alarm{code="manifest_expiring"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The manifest of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}, and its keys with it"
      - alert: PathsealCertificateExpiring
        expr: pathseal_tls_expiry_timestamp_seconds - time() < 30 * 86400 or pathseal_ca_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
      - alert: PathsealRepositoryWithoutLeader
        expr: sum(pathseal_repo_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The repository has no leader, so nothing can be published or revoked"
      - alert: PathsealInvalidRoutes
        expr: pathseal_router_received_routes{state="invalid"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value }} invalid routes"
      - alert: PathsealSignaturesLost
        # A starting router can learn a signed route before the unsigned one that it prefers.
        expr: >-
          increase(pathseal_router_signature_losses_total[15m]) > 0
          unless on (job, instance) time() - process_start_time_seconds < 20 * 60
        labels: {severity: warning}
        annotations:
          summary: "Unsigned routes have replaced signed best routes at {{ $labels.instance }}; 'pathseal route summary' names the last prefix"
      # The next five rules read the replicas, so they cover every member, whether or not its CA runs.
      - alert: PathsealMemberKeyDue
        expr: max by (member) (pathseal_ledger_key_age_seconds) > 28 * 86400 <= 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A key of AS{{ $labels.member }} has been in use for {{ $value | humanizeDuration }}; the limit is 30 days"
      - alert: PathsealMemberKeyOverdue
        expr: max by (member) (pathseal_ledger_key_age_seconds) > 30 * 86400
        labels: {severity: critical}
        annotations:
          summary: "A key of AS{{ $labels.member }} has exceeded 30 days; 'pathseal key report' names it"
      - alert: PathsealMemberScheduleFrozen
        expr: max by (member) (pathseal_ledger_schedule_frozen) == 1
        labels: {severity: warning}
        annotations:
          summary: "AS{{ $labels.member }} has frozen its rollover schedule"
      - alert: PathsealEmergency
        # Most emergencies end between two scrapes. The offset counts them across restarts of a replica.
        # Without samples that old, the baseline is the highest of the replicas' minima.
        expr: >-
          max(pathseal_ledger_emergencies_total) > (
            max(max_over_time(pathseal_ledger_emergencies_total[1h] offset 30m))
            or max(min_over_time(pathseal_ledger_emergencies_total[30m])))
          or max(pathseal_ledger_federation_revocations_total) > (
            max(max_over_time(pathseal_ledger_federation_revocations_total[1h] offset 30m))
            or max(min_over_time(pathseal_ledger_federation_revocations_total[30m])))
        labels: {severity: warning}
        annotations:
          summary: "A key was reported as compromised in the last 30 minutes; 'pathseal key report' names it"
      - alert: PathsealEmergencyUnfinished
        expr: max by (member) (pathseal_ledger_emergency_age_seconds) > 30 * 60
        labels: {severity: critical}
        annotations:
          summary: "An emergency of AS{{ $labels.member }} has lasted {{ $value | humanizeDuration }} of its hour; see emergency.md"
      - alert: PathsealAlarm
        # The alarm keeps its own severity. The excluded codes have a rule above.
        expr: >-
          pathseal_alarm{
            code!~"view_stale|not_signing|key_overdue|gate_held|manifest_expiring|(tls|ca)_certificate_expiring",
            code!~"ledger_(key_due|key_overdue|schedule_frozen|emergency)"
          } == 1
        for: 5m
        annotations:
          summary: "{{ $labels.instance }} has the alarm {{ $labels.code }}; 'pathseal health' gives its text"

# The rolling upgrade from v0.1.0

## Problem

Each changed format and protocol had its own compatibility test, but no test upgraded a whole fabric, and CI skipped
the two that used the old executable. The transition log, `rtr-session.json`, `lab.json`, `faults.jsonl` and the
enrolment documents had no fixture from the release.

## The test

`scenarios/upgrade` has v0.1.0 create a lab of 29 nodes with a revoked key, a quarantine, a freeze, a revoked member and
two backups. It replaces each node with SIGTERM under churn, restores a member's CA and the anchor from the old backups,
and rolls every key. It takes about 65 s.

| Choice | Alternative | Reason |
|---|---|---|
| Read the transition logs for any lost route or valley | The audit alone | The audit exempts restarts and emergencies, which is all that an upgrade consists of. |
| Two orders: by role, and by network | By role only | Independent members cannot all finish their routers before the first upgrades its CA. |
| Require each role to stop between a rollover's start and its revocation, for both kinds | Assume the overlap | A rollover here revokes about 100 ms after its start. |
| 30 s cycles | The scenarios' 3 s | An emergency of v0.1.0 drains for only 0.1 cycle, which would be shorter than a restart. |
| While a router is down, the emergency runs in the other signed island | Any router | An emergency does not wait for that router, so the loss would be by design. The guide says so. |

## Results

Both orders passed, and the test found no fault in the product. Its first failures were its own: a quarantined
router has no standby key, so that lab never converges.

It fails when it should. Erasing a router's data directory at its upgrade failed the key comparison, keeping a router
down for 35 s gave lost routes, and removing two relationships from the expected topology gave leaks.

Rollbacks were tried once by hand on a two-router lab, and are not in CI:

| Step | Result |
|---|---|
| Caches and one replica back, before any lease | Rollovers continue. |
| A router back after a rollover | v0.1.0 refuses `signing-keys.json`. Without the file it gets a new key, and its routes are valid again. |
| A CA upgraded while one old replica runs | No lease; an emergency waits with `revocation_unpublished`. Emergencies work once the replica is upgraded. |
| A CA back after its first lease | The repository refuses it as superseded, and its rollover waits in `revoke`. Upgrading it again repairs that. |

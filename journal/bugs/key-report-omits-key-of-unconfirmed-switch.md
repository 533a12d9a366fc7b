# The key report omitted a key that had signed routes

Bug 131, found by a model tester.

**How it showed.** An emergency pre-empted a switch after the router had taken the key and before its answer arrived. The report
had no row for that key.

**Cause.** The CA recovered an activation only for a key that was still active.

**Fix.** A key stores when its switch began. Once the router's history shows it, the CA records the activation: at the router's
time if it is the latest key, and otherwise as an estimate at the start of the switch.

**Options.** Recording an activation at the pre-emption would invent a row for a key that never arrived, and end the previous
key's row early, which could hide an overdue key. For a router that has not answered again, or has lost its data directory, the key's revocation
entry has `estimated` instead, and the report counts the key from its publication as an upper bound. Such a row for every revoked standby
was rejected: most were never offered. Replicas of earlier releases store the flag, and omit the row.

**Tests.** `TestKeyOfAPreemptedSwitchGetsAnActivationEntry` and `TestKeyOfAPreemptedSwitchIsReportedWhileItsRouterDoesNotAnswer`.

**Cost.** The optional field `switch_started_at` in the state and the record. An offered key that never arrived has a row too.

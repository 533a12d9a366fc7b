# The emergency alert missed `key revoke` and `federation revoke`

Bug 136. A model tester found it. The report had two emergency rows while both counters were 0.

**Cause.** The counters covered only emergency rollovers and single keys that the federation revoked.

**Fix.** They also count keys revoked as compromised outside an emergency, and revoked members.

**Test.** `TestEmergencyCounterIncludesRevocationsOutsideAnEmergency` fails without the fix. Only the bug's script covers the member's
revocation.

**Cost.** Both counters can rise once at the upgrade. A scrape reads the ledger's keys once more.

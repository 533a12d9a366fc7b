# An emergency missed the key of a router's former name

Bug 57, found by a model tester.

**How it showed.** A router was renamed and kept its disk. While the former name's key drained, an emergency ended as `done` and left that key valid.

**Cause.** Each name has a state machine of its own, and an emergency covered only that machine's keys.

**Fix.** The CA records the keys in a router's history that belong to a removed or unreachable router. An emergency revokes those at
once, and ends only after their revocation has been acknowledged and purged.

**Options.** Moving the keys to the new name would be undone by the next read-back, which assigns certificates by their serial.
Trusting every reported key would let one router have a running router's key revoked.

**Tests.** `TestEmergencyEndsAfterTheRevocationOfAFormerKey`, `TestEmergencyKeepsTheKeyOfARouterThatAnswers`.

**Cost.** The former keys get no drain. The state has the optional field `former_skis`. The router must have answered once under its new name.

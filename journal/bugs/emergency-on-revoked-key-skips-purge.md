# Bug 306: an emergency on an already revoked key skipped the purge

A model tester found it. A repeated `rollover start --emergency --quarantine --wait` reported `done` at once, while a router with a fresh view still had
the stolen key. So did a repeated emergency on an unreachable router, and one whose key `key revoke` had revoked before the switch.

**Cause.** A rollover purged only the keys that it had revoked itself, and finished if there were none.

**Fix.** An emergency's purge also covers the router's revocations of the last two cycles, including those under a former name. A view that lacks an
earlier one is stale. `revoked_skis` still lists only the keys that this emergency revoked.

**Tests.** `TestRepeatedEmergencyWaitsForPurgeOfRevokedKey` and `TestEmergencyWaitsForPurgeOfRevokedFormerKey`.

**Cost and limits.** Such an emergency takes up to two cycles beside a cut-off router, as the first one does. A CA that restarts between the two requests
forgets the position of a former name's revocation, and awaits only those of the present name.

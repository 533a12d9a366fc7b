# A v0.2.0 CA ignored the revocation of a retired key silently

Bug 342. A model tester suspected it, and a run confirmed it: `key revoke` of a key that a scheduled rollover had revoked exited with 0,
and had no row after the CA's upgrade.

Cause: that release answers with the revoked key and stores nothing. Only a CA can write the entry.

Fix: as for [bug 133](suspected-at-dropped-by-previous-ca.md), the command no longer confirms it. It exits with 1 if that CA's event
log has no emergency revocation of the key, and says to repeat it after the upgrade. The repetition gave the row.

Test: `TestKeyRevocationFailsIfItsCAIgnoresARetiredKey`. Cost: one further request after each `key revoke`, and two at a v0.2.0 CA.

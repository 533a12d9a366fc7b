# Bug 421: a takeover marked the active key as retired

A regression that was never released. A model tester found it: a key was revoked during its delivery, the next key became active, and the
standby CA took over. `key list --json` then gave the active key a `retired_at`.

**Cause.** The record treated a key as final once its revocation was acknowledged, so it lacked an activation that the router reported after
that. The next CA recovered the activation again, which ended the use of the active key.

**Fix.** `copyKeyForRecord` reuses an entry only while its `KeyTimeline` equals the key's. It does not correct a `retired_at` that is already stored.

**Test.** `TestTakeoverKeepsAnActivationThatWasRecoveredAfterTheRevocation`.

**Cost.** One comparison for each revoked key in `UpdateRecord`, and a write of the record when such a key's timeline changes.

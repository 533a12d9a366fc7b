# Bug 96: valid origins are rejected before a standard cache answers

Found by a model tester. A router without BGPsec did so with no alarm.

**Cause.** It expected no view from a TCP cache that had never answered.

**Fix.** It expects one until the cache shows that it has no keys.

**Test.** `TestUnansweredStandardCacheMayProvideAView`.

**Cost and limits.** A keyless validator that is listed as `[[cache]]` and is down at the start suspended origin rejection, which became [bug 184](dead-backup-validator-disables-origin-validation.md).

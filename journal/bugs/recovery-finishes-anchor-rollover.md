# A restored succession finished the trust anchor's rollover, or contradicted its phase

Bug 381, Bug 389 and Bug 393 (a regression of 364), found by model testers. After a recovery, the active trust anchor or a standby restored a
succession without its rollover record. Without any record, the old key was destroyed before `--finish`. With one of phase `stage`, every route was unsigned.

Cause: successions survive in the trust anchor's directory, but the record only in the repository and in memory.

Fix: the invariant is that a succession proves phase `switch`, and not `--finish`. On each read of its keys, a trust anchor that still stores a
replaced key recreates the record in that phase, unless the publication point has only the new key's manifest. The lease's holder writes it.

Test: `TestAnchorResumesRolloverOfRestoredSuccession`. Cost: if neither the repository nor the active host knows of a `--finish`, it must be repeated.

# The upgrade of the last replica repeats old reloads

A model tester found it. When the last replica left v0.3.0, every reload since the CA's upgrade was published again, one by one. A valid route was dropped and a router's keys were replaced.

**Cause.** Until the log starts, the outbox is never drained. The seed included its effect, and each file was then committed on top of the seed. A start or a takeover also applied the whole outbox over later decisions.

**Fix.** The outbox commits only its net effect. The state that stands in for the log has [versions](../subject-versions.md) too: those of the ledger, and those that each active CA writes into the member's record. The seed keeps them.
A queued ROA change that the host's own file contradicts was replaced under v0.3.0, and is dropped.

**Test.** `TestOutboxCommitsOnlyItsNetEffect`, `TestTakeoverBeforeTheLogStartsAppliesOnlyTheQueuedEventsThatAreStillInForce`.

**Cost.** Until the log starts, the record has up to 8,192 versions. v0.3.0 records no time for a ROA change, so one that a standby has queued still overrides a later one by a CA on v0.3.0.

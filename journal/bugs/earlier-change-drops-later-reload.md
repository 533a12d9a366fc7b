# An earlier change drops a later reload

A model tester found it. A standby that was cut off reloaded a file without a ROA and a router, with status 0. At its takeover it dropped that reload, because
the active CA's earlier addition was missing from its copy, and recorded the file as applied.

**Cause.** The outbox took every commit that its host had not read for a later one.

**Fix.** A queued change has a [version](../subject-versions.md), and only a later decision about its subject supersedes it. That is the same as if it had been applied and then replaced.
A router's or an ASPA's edit is planned again on the state at its commit, so it keeps the settings that its host did not know.

**Test.** `TestOutboxOverridesAnEarlierCommitThatItsHostHasNotRead`, `TestOutboxOrdersByTheRepositorysClock`, `TestQueuedReloadKeepsWhatItsHostDidNotKnowOrEdit`.

**Cost.** Optional fields in an outbox file.

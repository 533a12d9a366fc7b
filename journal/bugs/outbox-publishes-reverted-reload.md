# The outbox publishes a reverted reload

A model tester found it. Two reloads during an outage removed and restored ROAs, and the CA published the state between them.

**Cause, fix and cost.** As in [earlier-change-drops-later-reload](earlier-change-drops-later-reload.md). Each file had been a commit of its own; now one commit has the net effect of all.

**Test.** `TestOutboxCommitsOnlyItsNetEffect`.

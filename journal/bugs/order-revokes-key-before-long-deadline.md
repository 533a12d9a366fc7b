# An order revoked a key in use before a long deadline

Found by a model tester. With `--deadline` above 24 hours, the key of a router that its CA could not reach was revoked after 24.

**Cause.** The overrides and timeouts of scheduled drains also applied to an order's.

**Fix.** Only full evidence or the deadline ends an order's drain.

**Test.** `TestOrderedDrainEndsWithoutFullEvidenceOnlyAtALongDeadline`.

**Cost.** See [the gates of an order](../order-gates.md).

# A recovery from before the ledger left no gap in the report

Bug 214. A model tester found it: after a recovery from a backup of v0.2.0, `key report` called the lost period compliant.

Cause: a recovery shows as a jump between two positions, and such a disk has no entry before the jump.

Fix: `repo recover` stores its time in a state without a ledger, and the ledger's start writes a `history_gap` until then. The epoch's origin
would also have marked recoveries under v0.2.0, which cannot have lost a ledger.

Test: `TestDataOfEachReleaseOpensWholeAndStartsTheLedger`. Cost: the gap has no known start, and is also written if no ledger had existed.
The stored state has a new field, which v0.2.0 ignores and drops.

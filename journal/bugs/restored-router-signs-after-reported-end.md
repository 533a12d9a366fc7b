# A restored router signed after its key's end in the report

Bug 357. A model tester suspected it, and a run confirmed it: a router was restored during a drain, with its CA down. A peer had a valid
route under the old key 12 s after the end of that key's row.

Cause: a key's use ended at its successor's activation, and nothing recorded a return.

Fix: a CA whose router reports a replaced key that is still valid appends `key_resumed`. The row then lasts until the key left the views.
A second `key_activated` was rejected as the design, because replicas of earlier releases would move the key's start.

Tests: `TestReturnOfARestoredRouterToItsPreviousKeyIsRecorded`, `TestResumedKeyCountsUntilItLeavesTheViews`.

Cost: one kind of entry, and the optional field `resumed_at`. A replica of an earlier release with a ledger stores the entry without an effect,
but does not admit it, so the CA raises `ledger_not_written` until an upgraded one has.

A run with three replicas of 8d20c4c showed that warning, an emergency that finished beside it, and the entry on all three after their upgrade.

The row stayed too short until the CA reached the router. Routers now report their signing key and the start of their process, and the repository's leader appends
`key_resumed` for a process that started after its key's replacement (`knownissues/scripts/restored-router-signs-after-reported-end`).

Without those reports no exact row was possible: with the CA down, the ledger was the same whether or not the router was restored. Two upper bounds were tried in
`describeKey`, on a history without a restore, in which a key is replaced on day 28 and its drain is held until day 31.

| Attempt | Result |
|---|---|
| Count every replaced key until it left the views | The row changes from `compliant` to `unknown` for good. Another member's router can hold a drain that long. |
| Count it only while it is in the views | The row is `unknown` until the withdrawal, which then removes it from the report of days 29 and 30; no later entry may drop a row. The bug also returns if the key is revoked before the CA reaches the router. |

Both were undone. They change the report of ordinary drains, while the bug needs a restored disk during a drain and an absent CA.

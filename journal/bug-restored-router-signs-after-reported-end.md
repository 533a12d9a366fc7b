# A restored router signed after its key's end in the report

Bug 357. A model tester suspected it, and a run confirmed it: a router was restored during a drain, with its CA down. A peer had a valid
route under the old key 12 s after the end of that key's row.

Cause: a key's use ended at its successor's activation, and nothing recorded a return.

Fix: a CA whose router reports a replaced key that is still valid appends `key_resumed`. The row then lasts until the key left the views.
A second `key_activated` was rejected as the design, because replicas of earlier releases would move the key's start.

Tests: `TestReturnOfARestoredRouterToItsPreviousKeyIsRecorded`, `TestResumedKeyCountsUntilItLeavesTheViews`.

Cost: one kind of entry, and the optional field `resumed_at`. A replica of an earlier release with a ledger stores the entry without an effect,
but does not admit it, so the CA raises `ledger_not_written` until an upgraded one has.

Open: the row is too short until the CA reaches the router, because only a CA writes what a router has done. Counting every key until it
leaves the views would cover that, but would make each long drain a violation; that was not tried.
`knownissues/scripts/restored-router-signs-after-reported-end` is expected to fail.

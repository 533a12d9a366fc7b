# An interrupted switch shortened the previous key's use

Bug 356, a regression that was never released. A model tester found it: a router's `fsync` hung during a delivery, and an emergency revoked
the new key. `key report` ended the old key's use at the start of that switch, 20 s before it stopped signing.

Cause: an estimated activation is the earliest possible time, but also ended the predecessor's use. The CA estimated this one because the
router accepted the key after its revocation: only external routers were told to stop a key with an interrupted switch.

Fix: a row covers all the time in which its key may have signed. The predecessor of any estimated activation counts until it left the views,
and every router is told to stop a revoked key with an interrupted switch.

Tests: `TestKeyWithAnEstimatedReplacementCountsUntilItLeavesTheViews`, `TestRouterIsToldToStopAKeyThatWasRevokedDuringItsDelivery`.

Cost: the optional field `replacement_estimated` in a ledger summary, which a replica of an earlier release omits. Such a row includes the
drain, and is `unknown` if only that puts it above 30 days.

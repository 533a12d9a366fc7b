# A second restart lost the rest of the table

A model tester found it. A router that was killed again during its table transfer cost its peer over half of 60,000 prefixes.

**Cause.** The peer dropped the routes that were still retained at the second end, as RFC 4724 section 4.2 prescribes.

**Fix.** For a Pathseal peer they stay, as in RFC 8538 section 4.1. All of its routes then keep the first restart's deadline, so the bound of two cycles on a revoked route holds.
If that deadline is less than two restart times away, the earlier routes are dropped as before, and the later ones get a new deadline.

**Test.** `TestSecondRestartOfAPathsealPeerKeepsRetainedRoutes` fails without the fix. `TestRestartsOfAPathsealPeerExtendNoRetentionBeyondTwoCycles` checks the bound.

**Cost.** The routes of a router that keeps crashing stay for up to two cycles less the hold time.

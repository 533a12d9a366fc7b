# Bug 404: a scheduled rollover loses late re-signs behind a stale router that does not sign

A model tester suspected it with [bug 397](second-stale-router-hides-revoked-route.md), and [the script](../../knownissues/scripts/stale-router-withholds-retired-key) confirmed it.
A standard relay re-signs three cycles late, and the next router is cut off and has no key. That router's reachable neighbour loses 20 of 20 prefixes from
1.5 cycles after the revocation until the re-sign. Nothing is lost if the cut-off router signs.

**Cause.** The drain skips the only Pathseal router that has routes under the old key. The neighbour has them unsigned and answers zero.
It later names the retired key as missing, and the stale router withdraws the routes.

**Attempt.** The neighbour answered a scheduled probe with a route while a peer listed the key among its stale keys. The script passed. But that list is the stale
view and no re-sign changes it: with a prompt relay, the drain was still held when the run ended after six cycles. One such router would keep every old key of its
view valid, although keys must be withdrawn while caches are partitioned. Any peer could also hold any drain with an unverified list. The change was dropped.

| Other option | Why not |
|---|---|
| The stale router asks the relay for unsigned routes | It then no longer knows their keys, which is bug 246 again. |
| It reports its route counts through its peers | Not built. It is the fix left to try, and needs a new, authenticated message. |
| Undo the fix of [bug 246](cut-off-peer-supplies-retired-route-unsigned.md) | See below. |

**It is a regression.** 8d20c4c passes the script, because it names no retired key. There the neighbour uses routes under a revoked key without limit, against P4, and
nothing shows it. Here it loses them until the re-sign, against P2, and only if that takes over 1.5 cycles. P4 comes first, as for
[bug 72](skipped-router-drops-routes-on-return.md), so the fix stays.

**Fixed by the relay,** through which the router reports its routes, so the drain waits. With `--cut-off` the script blocks the relay too. That case is fixed by [path keys](../path-keys.md).

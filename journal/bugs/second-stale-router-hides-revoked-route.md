# Bug 259: a second cut-off router hides a revoked route

A model tester found it. Two adjacent routers lost their caches, and the first stopped signing. A reachable router behind the second used 50 revoked routes again.

**Cause.** The [list of missing keys](cut-off-peer-supplies-revoked-route-unsigned.md) crosses one session. The second router receives the routes unsigned,
so only the first knows their keys.

**Attempt.** A stale router added its peers' lists to the one that it sends. [The script](../../knownissues/scripts/second-stale-router-hides-revoked-route) then passed.
But a peer that named a valid key had it forwarded too, so any peer could remove routes from the second router and from all of its other peers.
A stale router cannot check a revocation. The change was dropped.

| Other option | Result |
|---|---|
| Withhold all of the first router's unsigned routes from the reachable one | Rejected: it loses valid routes, against P5. |
| Send the keys of its path with each such route | Not built. It is the fix left to try, and needs a new attribute and an index of unsigned routes by key. |

**Second attempt.** In commit dbc4071, a stale router listed the keys of each route whose signatures it removed in an attribute, and further stale
routers applied their peers' lists to that. The script passed. It was undone, because it broke P2 without any stolen key:

- A model tester found bug 397: a scheduled rollover with a late re-sign lost 20 of 20 prefixes behind two stale routers.
- Routes changed whenever a view became stale, so the audit of `TestSignerThatCannotLearnOfItsRevocationStaysReachableUnsigned` failed.

The same tester found bug 396, a remainder: each new session still supplied the revoked routes briefly. That is part of this bug again.

**Fixed by the relay,** which crosses any number of routers and which no peer can falsify. With `--cut-off` the script blocks the relay too. That case is fixed by [path keys](../path-keys.md).

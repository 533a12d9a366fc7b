# Bug 247: a cut-off peer supplies a revoked route to a new router (partly fixed)

A model tester found it. A router with an empty data directory used all 50 revoked routes of a cut-off neighbour that had stopped signing, without limit.

**Cause.** The list of [bug 42](bug-cut-off-peer-supplies-revoked-route-unsigned.md) held only keys that the router had held or requested, and unsigned routes cause no request.

**Fix.** A router that does not sign under a stale view lists that view's keys to its peers. A peer names as missing those that a later read lacks, unless it still
retains their routes. Only a read after the list counts, so that a lagging view cannot repeat [bug 245](bug-lagging-standard-cache-withholds-new-key-routes.md).

Sending every fresh view's keys on every session was rejected: it costs up to 1.6 MB per session when no router is stale.

**Test.** `TestStaleRouterThatStopsSigningWithdrawsTheRoutesUnderAKeyThatItsPeerNeverHeld`.

**Cost.** A new feature bit and message, 25 bytes per key and session, and a pass over those keys per refresh timeout at both ends, all only while a stale router does not sign.

**What remains.** Each session's first table precedes the answer, so its revoked routes are used until the next read, which takes two cycles behind a standard cache. A router with
a record of the revocation has a shorter window: the tester saw 6 to 8 ms. See [the script](../knownissues/scripts/first-table-of-stale-peer-holds-revoked-route).
Holding the first table until the answer was not tried: a peer that is cut off too never answers, and a timeout would have to fit within its graceful restart.

# Bug 39: a fallback admits a revoked route (partly fixed)

Found by a model tester. Such a route was in use for up to 22.5 cycles.

**Cause.** An unsigned route hides its keys. One degraded network removed the list of allowed keys, and standard and v0.2.0 peers apply none.

**Fix.** A degraded view keeps the list. A valid key that it lacks is requested, and so allowed, when a route needs it.
A standard or v0.2.0 peer that signs with its own revoked key is no longer asked. The router ignores that one signature, verifies the others, and imports
the route as unsigned (`policy.FlagDowngraded`). The stored hops let a later revocation find it. Nor is such a peer asked for a stalled drain while it
relays a route under a revoked key.

| Option | Result |
|---|---|
| Store the route without its hops | Rejected: a later revocation of an earlier key would not find it. |
| Ignore the signature under any key of the peer's ASN | Rejected: `TestFloodOfBadRoutesBlocksNoOtherPeer` showed that a made-up key then gives usable routes. For a key that the view never held, the peer must first comply with one request. |
| Do the same for current peers | Rejected: their request already keeps revoked hops signed. |
| Replace the requests for stalled drains and retired keys too | Not built: the drain's counts and the scheduled rollover's tests depend on them. |

**Tests.** `TestRequestAllowsOnlyTheKeysOfAFreshView`, `fallback_downgrade_test.go`, `TestStandardPeerIsAskedOnlyOnceForAKeyThatTheViewNeverHeld` and
`TestStalledDrainIsNotFreedByARequestThatReadmitsARevokedRoute`.

**Cost.** While a peer's key is ignored, its compact re-signs are requested again as full UPDATEs. The routes of a hung standard peer stay in use, unsigned, until its
hold time ends. A standard peer that relays a revoked route and does not re-sign holds the drain until its override.

**A plain scheduled rollover** [no longer asks a stalled peer](stalled-drain-revokes-key-in-use.md), which ends the reported case.

**What remains.** `--allow-fallback`, an override and a skipped router's return still lead to a request. A route that such a peer first sends during one of the remaining requests is used until that request ends: 1.5 cycles after a scheduled
revocation, or two cycles for a key of the peer's own. See [the script](../../knownissues/scripts/stalled-drain-admits-revoked-route).

**Attempt.** A build asked no peer that cannot keep routes signed, for a stalled drain or a removed key. The key of a decommissioned router then stayed valid
behind a standard peer, with a deadline of 144 cycles instead of 3. That is bug 330 again, and it also applies to a key that may be stolen, so the change was dropped.

**Why a request cannot be made safe.** Without BGPsec, that peer sends the same UPDATE for a route under a revoked key as for one from a legacy hop.
P4 forbids the first and P5 requires the second.

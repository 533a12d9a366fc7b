# Bug 254: a stalled drain revoked a key that routes depended on

A model tester found it. A standard transit router did not pass on re-signs. The rollover finished, and 1.5 cycles later its neighbour withdrew 20 of 20 prefixes.

**Cause.** The neighbour asked for unsigned routes, which hid the key from the drain gate. That was safe only while the request could last, and
[bug 38](retired-key-routes-stay-in-use.md) ended it after 1.5 cycles. Once the key is revoked, either P2 or P4 must break.

**Fix.** The key is not revoked. Routers ask a stalled peer only for a key whose CA allows it, so the gate stays held, and `gate_held` names the routers.
The CA allows it with `--allow-fallback`, for a key that may be stolen, and for that of a removed router. Silent routers are skipped as before, and the
signer's next rollover starts after 144 cycles.

| Option | Result |
|---|---|
| Let the request outlast the revocation | Rejected: that is bug 38. |
| Ask as before, but count a stalled peer as a holdout | Rejected: the downgrade itself loses routes (bug 226), and would hide revoked hops (bug 39) for weeks. |
| The same, for a key of the peer's own network only | Rejected for the same reasons. |
| Remove this fallback | Rejected: a stolen key or a removed router's would stay valid for 144 cycles, and `key revoke` drops the routes at once. |
| A flag in the packed probe | Rejected: earlier caches refuse the whole list. They ignore a separate list, and then forbid the fallback. |

No option passes both this bug's script and bug 38's, whose set-up needs a plain rollover to finish beside such a peer. With `allow_fallback` it passes.

**Tests.** `TestStalledDrainWaitsWithoutAllowFallback`, `TestOnlyAProbeWhoseGateAllowsTheFallbackLacksKeepsSignatures` and `stalled_drain_test.go`.

**Cost.** A peer that never re-signs keeps each old key valid until a day before its expiry, unless an operator acts. A standard peer that would have re-signed
in a restarted session now needs that operator too. Gate queries have a new field, and the leader's `fallback_keys` replaces `all_accept_unsigned`.

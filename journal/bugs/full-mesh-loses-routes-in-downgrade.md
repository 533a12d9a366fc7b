# An iBGP withdrawal overtook an unsigned route

The audit of a [full-size run](../where-the-time-goes.md) found it. After a downgrade, a router of a full mesh had no route for 4 ms.

**Cause.** A border whose route had become unsigned selected another border's shorter unsigned route, and withdrew its own.
Its [best external route](full-mesh-loses-routes-when-signing-resumes.md) replaced that withdrawal only if the selected route was valid.

**Fix.** A signing router also sends its best external route when it selects an unsigned iBGP route. A legacy router behaves as before.
A peer now also confirms a replacement when it selects an unsigned eBGP route. A reflector would otherwise query the client whose route it selects until the timeout.

**Rejected.** Applying the rule only after a signed advertisement needs more state, and misses a case: after one downgrade, a border can
advertise an unsigned route that was never signed, and then select a third border's.

**Test.** `TestUnsignedIBGPRouteDoesNotWithdrawADowngradedRouteAtOnce`, and the script `full-mesh-loses-routes-in-downgrade`, which delays one session by 3 s.
The third router lost 100 of 100 prefixes for that time before the fix, and none after it. The full-size run was not repeated.

**Cost.** Unsigned tables at signing routers now pay one more iBGP UPDATE per peer for such a change, and a standard peer gets the withdrawal 4 to 8 s later.
In a lab with two borders, three reflectors and 20,000 unsigned prefixes, a move to the other border sent 240,000 prefixes over iBGP instead of 160,000 (one run each).
The queues were empty after 1.5 s instead of 0.4 s, with a cycle of 5 s. Prefixes that lost every route were withdrawn within 0.3 s, with and without the fix.

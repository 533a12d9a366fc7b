# A route server's hop counted as a loop

A model tester found it. A router with a route server's ASN rejected every signed route that had crossed the server, but accepted the unsigned form.

**Cause.** Loop detection read all Secure_Path segments. RFC 8205 section 5 uses the reconstructed AS_PATH, which has no hop with pCount 0.

**Fix.** `ContainsASN` skips those hops, on import and on export.

**Test.** `TestHopWithPCountZeroIsNoLoop` fails without the fix.

**Cost.** None.

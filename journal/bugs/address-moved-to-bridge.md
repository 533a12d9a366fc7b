# Moving a session's address to a bridge lost its routes

Bug 93, found by a model tester.

**Symptom.** The session survived the move, but none of its next hops resolved, and `next_hop_unresolvable` stayed raised.

**Cause.** Next hops are confined to the session's interface, which was looked up once and stored in each received route.

**Fix.** When the local address has left that interface, and the kernel reaches the peer on the link that now has it, the session takes
that interface. The import policy gives stored routes the current one. Restarting the session was rejected: a peer without graceful
restart would drop every route.

**Test.** `TestRoutesFollowTheSessionAddressToABridge` in `interop`, which also checks that a failure of the bridge ends the session.

**Cost.** The routes are unresolvable for about 250 ms after the move.

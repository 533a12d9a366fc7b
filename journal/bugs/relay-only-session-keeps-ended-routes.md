# A session for the relay only extended a retention

A model tester found it. A peer kept the routes of a router without a view for two cycles instead of one `restart_time`.

**Cause.** Every session with a Pathseal peer counted as progress, but this kind carries no End-of-RIB.

**Fix.** It does not count.

**Test.** `TestSessionForTheRelayOnlyExtendsNoRetention` fails without the fix.

**Cost.** None.

# Bug 262: Pathseal neighbours that returned late ended their tables early

A model tester found it. Three routers of a chain stopped, the outer two returned after half of `restart_time`, and a fourth withdrew the route.

**Cause.** One gate for all waiting neighbours opened at half of `restart_time`, even before any had a session. Likewise a router gave up on
a Pathseal peer after half of `restart_time`, although that peer waits twice as long for its own sessions.

**Fix.** Each session has a gate. A Pathseal neighbour sends its table without End-of-RIB, so it gets that early only if no other table is
missing. A standard neighbour's limit counts from the start of its session. A Pathseal peer is awaited as long as a peer without a session.

**Test.** `TestEarlyEndOfRIBGoesOnlyToPeersThatCannotWait` and `TestEndOfRIBFollowsEveryTableThatStartsWithinTheRetention`.

**Cost.** Adjacent Pathseal routers that restart together send End-of-RIB after 120 s instead of 60 s by default, and wait as long to
renegotiate BGPsec. They advertise as early as before.

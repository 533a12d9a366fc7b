# Pre-policy monitoring lacked routes with a loop

A model tester found it. A route with the router's own ASN reached neither the station nor `peer rejected`.

**Cause.** The import turned it into a withdrawal, because a peer can send a whole table back.

**Fix.** While a pre-policy station is configured, such routes are stored as rejected ones. They do not count towards `max_prefixes`, and no more than that many are stored, so they can neither end a session nor evade the limit.

**Test.** `TestStationGetsRoutesWithALoopUpToThePrefixLimit` fails without the fix.

**Cost.** Memory for those routes, with a station. One that arrived before a reload added the first station is missing until the peer sends it again.

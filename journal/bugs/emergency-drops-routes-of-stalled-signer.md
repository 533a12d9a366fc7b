# An emergency dropped the routes of a stalled signer

Found by a model tester. The signer was paused for 74 s, or restarted within 10 s, and its peers kept its routes. The emergency revoked their key, and 20 of 20 were lost until it ran.

**Cause.** An emergency revoked the keys of a router that did not answer without a drain.

**Fix.** It drains them, as an order does. A router that returns meanwhile gets its standby at once.
The drain ends early if routes remain although every router has answered and none retains routes for a restart. The signer then runs, and sends its routes unsigned when it learns of the revocation.
It also ends after 5 s without evidence. Draining regardless was tried first: it kept the key of a router that only its CA could not reach valid until the stall timeout, for no route.

**Test.** `TestEmergencyDrainsTheKeyOfASignerThatHangsOrRestarts`.

**Cost.** The stolen key of a hung or restarting router stays valid until its peers have dropped its routes or the drain has stalled, within the limit of 0.6 cycle. It was revoked after 5 s, or a minute.
A router that returns later than that still loses its routes.

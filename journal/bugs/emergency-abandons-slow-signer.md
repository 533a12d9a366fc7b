# An emergency abandoned a signer that was only slow

Found in two starved runs of `bench failures` (240 routers on two cores). Four of 95 emergencies ended as `unreachable`, although no fault acted on their routers.
Two of them cost routes: 1,200 prefixes at each of five routers, and 830 at each of four. The audit exempts an emergency's losses, so only the observers on the wire and the routers' logs showed it.

**Cause.** One call that timed out after 10 s used up the 5 s of retries, and the keys were revoked without a switch or a drain. One router had no processor time, and the other's disk stalled.

**Fix.** A router whose calls time out has 0.1 cycle from the first timeout, as one that answers has. A refused connection still ends the wait after 5 s.

**Cost.** The key of a router that has just hung or lost power is revoked after about a minute instead of 10 s. An intruder on the router could already get that minute by answering.

**What remains.** A router that does not run for over a minute loses its routes in an emergency. Some deadline must hold, since the key is stolen.

**Tests.** [The script](../../knownissues/scripts/emergency-abandons-slow-signer) and `TestEmergencyWaitsATenthOfACycleFromTheFirstTimeoutOfACall`.

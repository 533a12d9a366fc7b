# Open bug 332: dialling a passive peer resets BIRD at another address of its host

A model tester found this remainder of bug 316. After a restart, the dial reaches BIRD's wildcard listener, and BIRD drops the routes that it retained.
8d20c4c does not show it, but has bug 285, which needs only one passive FRR peer.

**Cause.** `hasSharedEndpoint` compares addresses, and cannot know that two belong to one speaker. Port 0 for the other peer avoids the dial.

**Partial fix.** The router closes such a connection without a NOTIFICATION (`TestDialOfAPassivePeerSendsAnotherSpeakerNoNotification`), at no cost.
BIRD then lost nothing in one of two runs. In the other it lacked the route for 10 s, until the router advertised, instead of all 40 s observed.
The script now forces that order: the dial arrives after BIRD's new session, and BIRD takes the connection itself for a second restart.

**Given up.** The harm is done before any message identifies the speaker. A peer that does not listen and a waiting FRR look alike until they
are dialled.

**Attempt.** A build stored which peers had offered graceful restart, and dialled only those. The script passed, and a passive FRR got its session back at once.
With such a record for the collector too, BIRD lacked the route for 9.5 s as before. The record is also missing at the upgrade and after a failed write, when the router
must choose between this bug and bug 285. It would add a stored format and a write for each new peer without ending the bug, so it was dropped.

The expected-failure test is [its script](../../knownissues/scripts/passive-dial-resets-peer-at-second-address).

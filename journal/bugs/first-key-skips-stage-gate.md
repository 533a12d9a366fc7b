# A first key skipped the stage gate

A model tester converted a legacy router. It signed 0.2 s after its enrolment, and another vendor's router in its island lacked the key for 1.5 cycles.

**Cause.** A starting router reports before it opens sessions, since it waits for its key. The leader took "no sessions" for an island of one router.

**Fix.** A router reports `has_pending_sessions` from its start until each configured peer has had a session, for at most its hold time plus its restart time.
While a signer reports that, or does not report, its stage gate covers the members of every island and the enrolled routers that cannot report.

A foreign peer counts there only if its session precedes the key. Otherwise, of routers that start together, the last to report waited 20 minutes for the peers of the first,
which a model tester saw stall a `lab up`.

Keeping the gate closed until the sessions are known was rejected: one peer that is down would delay every first key by 3.5 minutes.

**Cost.** In a federation with another vendor's router or a silent one, a new router starts BGP after `view_wait` instead of at once, and is unsigned until its island is known.

**Remainder.** Another vendor's router that no CA has enrolled, and whose only Pathseal peer is the starting router, is unknown until their first session.
The script `first-key-precedes-unenrolled-peer` shows it. Opening the sessions before the first key would fix it, and make every new lab with such a peer wait two cycles for its keys.

**Test.** `TestStageGateOfAStartingSignerCoversEveryIsland`, `TestStartingRouterReportsPendingSessionsUntilEachPeerHasConnected`.

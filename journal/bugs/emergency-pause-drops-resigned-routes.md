# Bug 440: an emergency's pause held the re-signs that another revocation needed

A model tester found it with `key revoke` during another member's emergency. An idle transit router held the re-signs, and its peer lost up to 32,064 of 40,000 routes for 29 s.

**Cause.** The pause and the postponement of re-signs assumed that a drain waits for them, but `key revoke` has no drain.

**Fix.** An unscheduled revocation of a key that a peer was sent ends both, and neither starts for 0.05 cycle. That alone still lost 35,904 routes when the transit router
was cut off from its caches. So a session with a received re-sign in its queue does not pause at all. The longest outage was then 0.3 s, as without the emergency.
A router that has not seen the revocation still postpones a route with another retiring key while re-signs keep arriving; that is part of their queueing time.

**Test.** `TestRevocationOfASentKeyEndsTheDelayOfResigns`, `TestEmergencyPausesNoReceivedResign`, and the tester's script in both formats.
`TestScheduledDrainWaitsForQueuedResigns` used the pause to keep received re-signs queued, and now uses the postponement.

**Cost.** An emergency's re-signs still go first on each session, but share processors and links with storms that have already started. That was not measured.

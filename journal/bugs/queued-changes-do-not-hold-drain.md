# Bug 71: queued replacements did not hold a drain

A model tester showed it. A key was revoked with `complete` while 13,344 replacements were queued for a slow standard peer.

**Cause.** A router's answer waited only for queued re-signs, not for changed routes or withdrawals.

**Fix.** Once no usable route has the key, each session that was sent it marks its queued changes to advertised routes, and the answer waits until those are sent.
Waiting for empty queues would let route churn hold a drain for ever. One set per key would cost memory and time in a storm, so all keys share one set, in passes.

**Test.** `TestScheduledDrainWaitsForQueuedReplacements`.

**Cost.** Each wave can wait for two passes over a session's backlog. An emergency keeps its deadline.

# Open bug 336: a rolling restart ignores a configured freeze

A model tester found it in the fix of bug 269.
After any earlier `schedule resume`, a new `freeze = true` needs a reload if a standby takes over; `freeze_differs` says so.

**Cause.** `isConfiguredFreezeOutdated` accepts only a reload as a new decision.

**Not tried yet.** Saving the last loaded `freeze`, and treating a change at a start like a reload.

The expected-failure test is [its script](../knownissues/scripts/rolling-restart-ignores-configured-freeze).

# Bug 452: a ninth emergency's drain skipped queued re-signs

A model tester suspected it, and a script against the real system showed it. While eight networks with lower ASNs had emergencies, a ninth took 33 s
and reported a complete drain, although a slow standard peer had 32,993 of 40,000 routes under the old key. 8d20c4c shows it too.

**Cause.** Only eight ASNs get the emergency lane, but every emergency's drain checked only that lane. `PrioritizeASNs` also returned before it ended
the pause, because the first eight were unchanged.

**Fix.** The drain of an emergency without priority waits for all received re-signs, as a scheduled one does, and a ninth emergency ends the pause.
The script then counted 18 such routes.

**Test.** `TestNinthEmergencyWaitsForQueuedResigns`, `TestNinthEmergencyEndsThePause`, and the script.
`TestScheduledDrainAwaitsReceivedResignsUntilTheirDequeue` closes a gap in the same function's tests that a model tester found with a mutant (454).

**Cost.** Such a drain can last until the emergency's deadline.

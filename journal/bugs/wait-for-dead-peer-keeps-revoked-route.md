# Bug 264: the wait for a dead peer kept a revoked route at a legacy peer

A model tester found it. At a cycle of 24 s, a signing router hung and restarted, and its legacy peer kept the route for 53.6 s.

**Cause.** The timers budget the hold time and 1.5 restart times. Since bug 79, End-of-RIB can take a whole `restart_time`.

**Fix.** A Pathseal peer knows when the session ended, and now limits the first period of the new session to the two cycles too. Another
vendor's legacy router gets End-of-RIB after what the timers leave of two cycles. Shortening the wait for all peers was rejected, because
quick restarts would lose routes. Timers that exceed the budget by themselves (bug 35) get no limit, which would end every retention at once.

**Test.** `TestNewSessionExtendsNoRetentionBeyondTwoCycles` and `TestEarlyEndOfRIBGoesOnlyToPeersThatCannotWait`. The script gives 47.0 s.

**Cost.** With default timers and a cycle below 210 s, another vendor's legacy router can get End-of-RIB before a late or slow table.
A legacy router of an earlier release lacks the limit until it is upgraded.

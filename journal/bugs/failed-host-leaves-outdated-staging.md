# A failed `federation host` blocked every later one

Found by a model tester.

**Symptom.** After a failure at the standby and a `ca rollover` or revocation of the member, the command exited with 2 for good.

**Cause.** It preferred the keys that the failed command had left in `staging`.

**Fix.** It prefers the processes' files if they belong to the current enrolment, and discards staged keys that are revoked. `federation release` deletes them too, unless they are the only copy of a new admission's.

**Test.** `TestKeysThatAFailedCommandHasStagedDoNotBlockALaterOne`.

**Cost.** None.

# Repeating a pending member revocation reset its start

Bug 302. A model tester found it: with the trust anchor down, the row of a repeated `federation revoke` counted from the last command.

Cause: the command replaced the pending request with its time.

Fix: the request also keeps the first time. The trust anchor records it as the suspicion, unless the enrolment followed it.

Test: `TestRepeatedRevocationStartsAtTheFirstCommandAfterTheEnrolment`. Cost: one optional field in the request file. A pending request of
release 0.2 has no time to keep.

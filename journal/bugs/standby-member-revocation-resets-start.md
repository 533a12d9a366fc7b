# A member's revocation counted from its repetition at the standby

Bug 338. A model tester found it: a `federation revoke` was pending at a stopped trust anchor and repeated at the standby. Its row had
0.2 s, also after the first host had taken over again.

Cause: a request for an enrolment that was already revoked gave no entry.

Fix: a request that starts over a second before the recorded revocation is appended as a repetition. The ledger derives the first
revocation's suspicion from it, also after a new enrolment. No notice changes, so replicas of earlier releases keep the same serial.

Test: `TestRevocationStartsAtTheFirstCommandOfAnyHost`. Cost: one entry. Until that host holds the lease, see
[bug 345](standby-anchor-keeps-earlier-revocation.md).

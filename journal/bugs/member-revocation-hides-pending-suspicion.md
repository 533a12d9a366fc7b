# A member's revocation hides a pending suspicion

Bug 344, open. A model tester suspected it, and a run confirmed it: a `key revoke --suspected-at` had failed as not durable and was on the
disk of a stopped CA when the federation revoked the member. The report is compliant, although the key was valid for three hours.

Cause: the suspicion is only on that disk, and the repository refuses every write of a revoked member.

Attempt: the CA sent the entry for the cause `member` too, as it does after [the revocation of one key](federation-revocation-hides-pending-key-revocation.md).
Even after a new enrolment with the same data directory the row was missing, because the CA discards the keys of an earlier enrolment. It was undone.

Why it stays open: the other nodes have the same inputs with and without the request. Only a write under revoked credentials could tell
them, and an intruder who holds those could then falsify the report.

Test: `knownissues/scripts/member-revocation-hides-pending-suspicion`, expected to fail.

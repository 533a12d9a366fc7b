# Replicas of different releases diverged after a repeated revocation

Bug 187. A model tester found it.

With two replicas on 8d20c4c, a second `key revoke --as-federation` with `--suspected-at` advanced the serial only there. Later publications
applied on one side only, and acknowledged revocations were lost.

Cause: 71033d2 admitted a second `key_revoked_by_federation` and applied it without a notice, while 8d20c4c adds one. A change of the notices
advances the serial, which is a precondition of each publication. A comparison of all code that applies commands found one more such
difference: 9dabd40 does not list a key as retired that another member published first.

Fix: both ways of applying these entries are released, so neither entry is admitted any more. The earlier suspicion becomes a `key_revoked`
with the cause `emergency`, and the scheduled revocation of another member's key gets the cause `unknown`. Every release applies those alike.
A new format version would have refused the command until the last replica is upgraded.

Entries that 8d20c4c has already admitted now advance the serial exactly as they did there. Another member's key stays in the internal list
of retired keys and is only omitted from the served one. The clamping of times to 1970 was a third difference: it could change whether an
emergency follows a revocation. The log therefore keeps the stated `occurred_at` for that comparison. The two tests of stored entries also pass on 8d20c4c.

The log does not say which build applied an entry, so one had to be chosen. Builds from 9dabd40 until this fix differ on those two kinds
of stored entry, which need a hand-written request or two members that certify one key under one ASN.

Tests: `internal/ledger/compatibility_test.go`. Cost: a replica on 8d20c4c shows the earlier suspicion only after its upgrade. A recovery that
loses the suspicion gets it back from the member's CA or a replica, and no longer from the trust anchor.

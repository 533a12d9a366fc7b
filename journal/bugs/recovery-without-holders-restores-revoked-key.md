# A recovery makes a revoked key valid while its CA is down

Bug 283. A model tester reproduced two remainders of bug 3 on running processes, at a router that had not seen the revocation. (a) The key
is `valid` while every replica with the revocation is down. (b) It stays so after their return if a standby CA published in between and has
stopped too.

**Cause.** `repo recover --without` started from a disk that lacks the revocation, after three replicas had failed.

In (b) the ledger got the revocation back, but validators refuse the lost publication point, whose manifest number is lower, and only a CA
of that member can sign a later one.

**Fix of (b).** The invariant: no view has a key whose revocation is in the ledger and precedes the epoch. A replica derives the list of such
published keys for each read and for the SLURM file, and caches drop them. A key of a scheduled rollover counts as retired. The list is not
replicated state, so it advances no serial and replicas of different releases cannot diverge over it.

**Option not taken.** The trust anchor could sign these revocations. That needs it to run, leaves the key valid until it has, and changes the
cause in the key report.

**Cost.** The list is unsigned, so a compromised replica can hide keys from the caches that read from it, until their next notices. It
could already falsify the ledger from which CAs revoke keys. A change reaches a cache with its next read, within a cycle. The list has
at most 65,536 keys, and 4,096 per member. A replica scans the ledger at the first read after each change.

**(a) is given up, with a proof.** Compare a history in which nobody revokes the key and the same nodes fail. The recovered disk, the trust
anchor, which follows no member's entries, and the receiving router and its caches are identical, and there the key must stay valid. The only
safe answer is to serve nothing until the absent replicas return, which is `repo recover` without `--without`.

**Tests.** `TestKeyIsWithheldOnlyIfARecoveryHasLostItsWithdrawal`, `TestRecoveryThatLosesAWithdrawalWithholdsTheKey` and
`TestWithheldKeyIsOmittedUnderItsASNWhileItIsListed` fail without the fix, and the script of (b) passes.
[That of (a)](../../knownissues/scripts/recovery-without-holders-restores-revoked-key) is the expected failure.

# A member's origins went before their copies existed

Bug 116, found by a model tester.

**How it showed.** (a) A member that was revoked while the trust anchor restarted lost 64 of 200 prefixes, for good after a second
restart. (b) So did a member whose manifest expired while the trust anchor was down.

**Cause.** (a) The copies came from a mirror of the whole repository, whose first read took longer than a revocation waits, and
the departure was known only in memory. (b) Only the trust anchor can sign the copies.

**Fix.** (a) Until it has the mirror, the trust anchor reads the departing members' objects alone. At its start it resumes the
copies of each member that the ledger has revoked and whose origins are neither retained nor ended.

(b) A Pathseal cache serves an expired, unrevoked member's last ROAs while the trust anchor's manifest is older than the time at which the
copies were due. The rule reads only the repository, so it also holds after a restart of the cache. A trust anchor that has published since
has made the copies or ended them. Its first manifest after a start can precede the copies, so a cache that already keeps the ROAs
does so until the copies appear, for at most three more cycles. Router keys expire as before.

**Options.** A copy that is always published doubles the repository, and keeps a withdrawn ROA valid while the trust anchor is down.
Keeping expired ROAs without a condition would undo `federation end-origins`.

**Tests.** `TestCopiesFollowRevocationThatEarlierProcessPublishedAlone`, and for the slow first read
`TestRevocationBeforeTheFirstReadOfTheMirrorKeepsTheMembersROAs`.
`TestMemberThatExpiresWithoutTrustAnchorKeepsROAsUntilItsReturn` and `TestRestartedCacheKeepsExpiredROAsUntilCopiesReplaceThem` fail without
the fix of (b), and `TestEndedOriginsExpireWithTheirMember` bounds it. The script `expired-member-loses-covered-prefixes` passes.

**Cost and limits.** A new endpoint, `/v1/member-objects/ASN`. The copies are resumed only on a host that has the member's
`.revoked` file. In case (b) Pathseal's caches serve ROAs that a standard validator has dropped. That has no fix for standard validators: no
running process has a key that can sign a current manifest. A compromised replica can show a restarted cache a member's former ROAs for
up to six days beyond their manifest's expiry, but only together with an equally old manifest of the trust anchor.
A cache can also [miss an end of the origins](cache-serves-ended-origins.md).

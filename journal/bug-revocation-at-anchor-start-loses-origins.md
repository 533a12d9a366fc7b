# A member's origins went before their copies existed

Bug 116, found by a model tester.

**How it showed.** (a) A member that was revoked while the trust anchor restarted lost 64 of 200 prefixes, for good after a second
restart. (b) So did a member whose manifest expired while the trust anchor was down.

**Cause.** (a) The copies came from a mirror of the whole repository, whose first read took longer than a revocation waits, and
the departure was known only in memory. (b) Only the trust anchor can sign the copies.

**Fix.** (a) Until it has the mirror, the trust anchor reads the departing members' objects alone. At its start it resumes the
copies of each member that the ledger has revoked and whose origins are neither retained nor ended.

**Options.** (b) is open, and no fix was built. With the member's CA and every trust anchor down, no running process has a key
that can sign a current manifest for those ROAs, and a validator must refuse an expired one. What remains is a copy that is always
published, or caches that keep expired ROAs. The first doubles the repository and keeps a withdrawn ROA valid while the trust
anchor is down; the second makes Pathseal's caches disagree with standard validators.

**Test.** `TestCopiesFollowRevocationThatEarlierProcessPublishedAlone`. Only the tester's script covers the slow first read.

**Cost and limits.** A new endpoint, `/v1/member-objects/ASN`. The copies are resumed only on a host that has the member's
`.revoked` file.

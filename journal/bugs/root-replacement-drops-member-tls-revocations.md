# New nodes ignored a member's TLS revocations after a root replacement

Bug 48, found by a model tester.

**How it showed.** A replica with an empty disk accepted an operator whom the member had revoked before the replacement.

**Cause.** The trust update kept the member's authority certificate from the old root. A node with only the new root could not
verify it, and skipped its CRL.

**Fix.** A member's CA treats the update as incomplete while it has a certificate from an earlier root, and publishes the new one,
also for another host's CRL. That certificate starts at least a second after the old one, so it always supersedes it.

**Options.** Accepting CRLs of unverified authorities from a cache would let that cache fill the size limit and displace real
ones.

**Test.** `TestMemberRevocationReachesNewNodeAfterRootReplacement`.

**Cost and limits.** One more trust update for each member with revocations in a replacement. For a member whose CA is down, see
[bug 275](root-replacement-without-member-ca-drops-revocations.md).

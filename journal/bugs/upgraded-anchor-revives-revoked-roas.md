# An upgraded trust anchor copied the ROAs of a member that v0.2.0 had revoked

Bug 207, found by a model tester.

**How it showed.** A v0.2.0 trust anchor revoked a member after the replicas' upgrade, and its prefix went to another network. The
trust anchor's upgrade published the old ROA, and the new holder's route became origin-invalid.

**Cause.** The resumption of copies at a start took every revocation with an exact time for one of this release. Upgraded replicas
derive such an entry from any trust anchor's publication.

**Fix.** Copies are resumed only if the enrolment's first revocation is not the repository's own entry.

**Test.** `TestCopiesFollowRevocationThatEarlierProcessPublishedAlone`.

**Cost.** None.

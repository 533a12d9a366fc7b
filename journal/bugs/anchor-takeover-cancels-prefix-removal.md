# A takeover cancelled a prefix removal, and a later one applied it unannounced

Bug 109, found by a model tester.

**How it showed.** The standby withdrew the announcement, and the member kept the prefix. When the first host returned after the
deadline, it published the certificate at once, and 157 other prefixes lost their ROA.

**Cause.** Pending removals came only from the local directory, and the deadline counted from the certificate's issue.

**Fix.** The trust anchor's record holds the time of the announcement and the difference between the two certificates. The next
lease holder rebuilds the waiting certificate from it, and keeps the deadline.

**Options.** The whole certificate of a large member would not fit into the record's 2 MiB.

**Test.** `TestAnchorWithOutdatedDirectoryContinuesPrefixRemoval` and
`TestRemovalDeadlineCountsFromFirstAnnouncementAcrossTakeovers`.

**Cost and limits.** Optional fields in the record. A removal that an earlier release announced starts its wait again. Only
`certify --replace` cancels a removal; deleting its file no longer does.

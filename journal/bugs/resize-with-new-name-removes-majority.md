# The resize guard compared list lengths

Bug 323, found by a model tester. (a) `repo recover` accepted a change from five replicas to two of them and a new one, and lost an
acknowledged ledger entry. (b) It refused to revert a change from three to seven that had never served. It also accepted seven to five to
three without a start in between.

**Cause.** The guard of bug 281 compared lengths, against a list that an earlier `repo recover` could have overwritten.

**Fix.** A list of another length must keep more than half of the previous names. A recovery stores those names, and the next one uses
them while the disk has no log entry of the new epoch.

**Tests.** `TestRecoverRefusesToRemoveAMajorityOfTheReplicas` and `TestRecoverRevertsAnEnlargementThatHasNotServed` fail without the fix.
The first had required seven to five to three to succeed, and now requires its refusal.
`TestRecoverAcceptsASecondShrinkAfterTheFirstHasServed` has the accepted case.

**Cost and limits.** An optional field in the stored state. A list of the same length may still have any names, so that a backup can be
recovered onto new machines. The command sees one disk: if that lacks every entry of an epoch that did serve, only the comparison of logs
at the start shows it, and only if a listed replica has such an entry.

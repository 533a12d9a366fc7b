# An enrolment lengthened a closed report row if the previous CA was never upgraded

Bug 459, a remainder of 431. A model tester found it: the row of a revocation under v0.2.0 grew from 6 s to 26 s, the start of the ledger.

Cause: the row ended at the enrolment whose CA imported the history, which need not be the next one.

Fix: it ends at the first certification after the revocation, or at the start of the ledger. The `missing` period is unchanged.
The first attempt changed only the rows with a recorded request time, so the test and the script, whose rows are estimated, still failed.

Test: `TestLaterEnrolmentExtendsNoRevocationBeforeTheLedger`, one case of which had expected the longer row. Cost: none.

# A member's revocation under v0.2.0 became two rows

Bug 134. A model tester found it.

A member's revocation under v0.2.0 becomes two rows with wrong times.

Cause: the ledger's start records that the member is revoked, and the trust anchor imports the enrolment with its certificate's `notBefore`.
The report took each entry for a revocation at that time.

Fix: the report shows one imported row. It spans the time from the certificate's issue until the next enrolment or the ledger's start, and is
`unknown` above an hour. Changing the entries would not have corrected a ledger that has already started.

Test: `TestMemberRevocationBeforeTheLedgerHasOneEstimatedRow`. Cost: the summary has a further derived field, which earlier releases ignore.

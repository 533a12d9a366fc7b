# A new enrolment inherited an exhausted quota

Bug 141. A model tester found it.

A member that enrols again inherits the ledger quota that its revoked credentials used.

Cause: the ledger counted a member's entries across enrolments.

Fix: a new enrolment, which only the federation can record, starts the count again. A rollover of the CA key does not. The count is derived
from the entries and only the proposing replica checks it, so replicas of different releases stay equal.

Test: `TestNewEnrolmentHasAQuotaOfItsOwn`. Cost: each enrolment can add another quota to the ledger's size. No format changes.

# A restored federation could not certify a member's rolled CA key

Bug 360. A model tester found it: the repository and the trust anchor were restored from before a member's first `ca rollover`. The member's
CA kept `ca_not_certified`, its emergency stayed queued, and `federation certify --replace` exited with 0 and changed nothing.

Cause: only a rollover record could change the key of an enrolment, and the member had destroyed the key that the ledger certified.

Fix: `listLostRollovers` certifies a labelled key of the same enrolment whose certificate has a later notBefore than the published one, and
ends the published keys. A rollover keeps the notBefore, so an outdated directory does not undo that. The refusal of `renew` names the command.

Test: `TestLaterCertificateRepairsLostRollover`. Cost: none. As for an enrolment that both backups lack, an operator must run the command.

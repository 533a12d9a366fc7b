# A replaced enrolment kept its TLS authority

Bug 437, found by a model tester. After `federation certify --replace` for a new authority directory, the member's `tls revoke` exited with 0, and
that operator's earlier credentials still controlled the CA.

Cause: the member had two valid TLS authorities, and a CRL covers only the credentials of its own.

Failed attempt: `certify --replace` refused a second TLS authority for a current member, and named `federation revoke`. That broke the enrolment
from a new directory that `TestRestoredAnchorRevokesAKeyThatItsBackupLacks` performs, and was undone. Revoking the first authority implicitly was not
tried: that is permanent, and a standby or an outdated directory would publish it without the new enrolment.

Open; see [the script](../../knownissues/scripts/replaced-enrolment-keeps-tls-authority). `federation revoke` before the new enrolment avoids it.

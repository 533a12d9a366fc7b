# Bug 120: a restore was refused after a CA key rollover

A model tester deleted `tls-authority.json` after `ca rollover`. `ca restore` refused the CA's earlier backup.

- Cause: the surviving key file had to equal the backup's.
- Fix: a surviving key and certificate of the same enrolment are accepted and kept. Another enrolment is still refused.
- Not covered: if the certificate is lost too, nothing on the disk names the key's enrolment. The error then says to move the key aside, and the CA
derives it again. On running processes that gave the same key file, so the refusal loses nothing.
- Test: `TestRestoreKeepsALaterKeyOfTheEnrolmentAndRefusesAnother`.
- Cost: none.

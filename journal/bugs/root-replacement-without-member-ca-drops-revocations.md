# A root replacement dropped the TLS revocations of a member whose CA was down

Bug 275. A model tester reproduced this remainder of bug 48 on running processes. The member renewed its TLS authority while its CA was
down. A replica with an empty disk then accepted an operator whom it had revoked.

**Cause.** Only the member's CA published the renewed authority certificate, which new nodes need to verify its CRL.

**Fix.** A successor root records the members' certificates that it issues, and the trust anchor sends them with each change of its
`ca.pem`, so at the latest with the old root's retirement. The repository keeps those that have a CRL.

**Test.** `TestRootAloneKeepsMemberRevocationsVerifiableAfterItsReplacement` fails without the fix. The script of bug 48 now passes with the
member's CA stopped.

**Cost.** An optional field of about 700 bytes in `tls-authority.json` for each member certificate after a replacement. A certificate that
an earlier release issued still needs its member's CA.

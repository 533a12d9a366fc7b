# `federation renew` was refused in a lab

Bug 128. A model tester found it. It exited with 2, because the request's TLS key was unknown.

**Cause.** `lab init` created the members' TLS authorities without recording them at the root.

**Fix.** `CreateMember` records the certificate, and the lab creates every member before it saves the root.

**Test.** `TestRootRecordsAMemberThatItCreatesSoThatItCanBeRenewed` fails without the fix.

**Cost.** None. A lab that was created earlier needs `federation certify --replace` once.

# One invalid member file blocked every enrolment

Bug 123. A model tester found it. `federation certify` of another ASN exited with 2.

**Cause.** `IsMember` returned the error of any file in the directory.

**Fix.** It reports only the named member's own file. `federation revoke --dry-run` shares it.

**Test.** `TestInvalidMemberFileBlocksOnlyThatMembersEnrolment` fails without the fix.

**Cost.** None.

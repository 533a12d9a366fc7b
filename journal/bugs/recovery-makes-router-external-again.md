# Bug 417: a recovery made a native router external again

A model tester found it in an unreleased fix of bug 270. A router became native after the repository's backup. After `repo recover` a
successor with a correct file kept it external, so an emergency delivered no key.

**Cause.** The successor preferred the recovered record to a file whose age it did not know.

**Fix.** The [fix of bug 270](takeover-uses-former-router-address.md) for `external` and `standard_rtr` is undone.

**Test.** `TestSuccessorUsesTheConfiguredKindOfARouter`.

**Cost.** That part of bug 270 is open again.

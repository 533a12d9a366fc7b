# Bug 415: a rolling upgrade ignored a change of `external`

A model tester found it in an unreleased fix of bug 270. Both files made a router native during an upgrade from 8d20c4c. The successor kept it
external, so an emergency delivered no key.

**Cause.** A change was dated by comparison with a saved file that no earlier release writes.

**Fix.** The [fix of bug 270](takeover-uses-former-router-address.md) for `external` and `standard_rtr` is undone.

**Test.** `TestSuccessorUsesTheConfiguredKindOfARouter`.

**Cost.** That part of bug 270 is open again.

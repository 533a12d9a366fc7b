# Bug 412: a change of a router's kind made a recovery lose a ROA

A model tester found it in an unreleased fix of bug 270. After a backup, both CAs loaded a new ROA and `standard_rtr = true`. After
`repo recover` the standby got the lease first, and the returning CA did not publish the lost ROA.

**Cause.** The standby advanced `config_epoch` because its setting was later than the recovered record. That epoch also orders the ROAs.

**Fix.** The [fix of bug 270](takeover-uses-former-router-address.md) for `external` and `standard_rtr` is undone.

**Test.** `TestCAThatTakesTheLeaseBackIgnoresAnEditLoadedAtAStart`.

**Cost.** That part of bug 270 is open again.

# A new enrolment hid the first of two revocation commands

Bug 390 and its duplicate, Bug 399: a remainder of 338 and 345. A model tester found it: after two commands at a stopped trust anchor and a new enrolment at the standby, the row had 1.2 s for 17 s.

Cause: `convertRequest` used the first command's time only for the current enrolment.

Fix: it compares that time with the certification of whichever enrolment is revoked.

Test: `TestRevocationStartsAtTheFirstCommandOfAnyHost`. Cost: a scan of the ledger for each pending request.

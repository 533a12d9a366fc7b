# A CA that had missed one key rollover could not renew during the next

Bug 376. A model tester found it: after a restore from before two rollovers, with the second one staging, `member request` named the
first key, and `federation renew` refused it.

Cause: `saveIssuer` wrote nothing while two keys had a manifest, even if the stored key was neither.

Fix: during a rollover it stores the certified previous key, unless the files have the new one.

Test: `TestRestoredCARenewsDuringItsNextRollover`. Cost: none.

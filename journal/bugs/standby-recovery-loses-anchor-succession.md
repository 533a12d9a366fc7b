# A standby trust anchor could not repeat a lost key replacement

Bug 364, found by a model tester. After a key replacement, the active host's loss and a recovery from an earlier backup, every route stayed unsigned.

**Cause.** The standby replaced its key file but never stored the succession, which makes a recovered repository accept the new key.

**Failed attempt.** A change of the certified key was made to start an exchange of trust material. An active trust anchor then stored another
host's succession, but the script still failed: a standby did not run that exchange at all.

**Fix.** `runStandby` exchanges the successions, which needs no lease, after each change of the certified key, the epoch or the ledger.
It also updates the standby's locator. Cost: two requests each time.

**Test.** `TestStandbyAnchorStoresSuccessionAndRestoresItInNewEpoch`.

A standby that was down from before the replacement until the recovery has the files of a restored trust anchor. That is the open
[bug 361](restored-federation-forgets-anchor-key.md).

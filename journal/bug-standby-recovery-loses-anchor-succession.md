# Open bug: a standby trust anchor cannot repeat a lost key replacement

Bug 364, found by a model tester. After a key replacement, the active host's loss and a recovery from an earlier backup, every route stays unsigned.

**Cause.** The standby replaces its key file but never stores the succession, which makes a recovered repository accept the new key.

**Failed attempt.** A change of the certified key was made to start an exchange of trust material. An active trust anchor then stored another
host's succession, but the script still failed: a standby does not run that exchange at all.

**Left to try.** Give `runStandby` a task that exchanges only the successions, which needs no lease, after each change of the certified key or of
the epoch. There was no time for it.

**Test.** The expected-failure test is [its script](../knownissues/scripts/standby-recovery-loses-anchor-succession).

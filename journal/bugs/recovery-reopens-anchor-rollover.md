# A recovery reopened a finished CA key rollover

Bug 352, found by a model tester. After a recovery from a backup of phase `distribute`, a restarted trust anchor stayed in that phase with the
critical alarm `ca_key_unavailable`.

**Cause.** Only memory had the later record, and the earlier phases need the destroyed key.

**Fix.** A CA whose files have the new key, and whose old key is no longer certified, continues in phase `revoke`. It has no cost.

**Test.** `TestRolloverWhoseOldKeyIsDestroyedContinuesInPhaseRevoke` fails without the fix.

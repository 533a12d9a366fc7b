# An earlier emergency delayed one that only the ledger had

Found by a model tester. After a takeover the compromised key stayed valid for 1.9 cycles, until an earlier purge had ended.

**Cause.** The CA skipped a recorded or lost emergency while any other was unfinished, although one that has switched revokes no later key.

**Fix.** It skips it only if another emergency has not switched yet, or retires that key.

**Test.** `TestEarlierEmergencyDoesNotDelayOneForALaterKey`, for the drain, the revocation and the purge.

**Cost.** None.

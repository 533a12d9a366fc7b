# `federation release` was refused for good after a move to a key store

Found by a model tester.

**Symptom.** A member moved out and put its next CA key into a store. The hosts then kept its TLS authority.

**Cause.** The repository names the lease's holder only to a CA with the certified key, which the hosted standby could not derive.

**Fix.** The command also releases a standby if the federation's log certifies only keys that the hosted files neither contain nor derive. Only the member's own CA can have made those.

**Test.** `TestMemberIsReleasedAfterItsOwnCAHasMovedItsKeyIntoAStore`.

**Cost.** None.

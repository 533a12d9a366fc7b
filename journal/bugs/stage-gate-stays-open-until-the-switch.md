# An open stage gate stayed open until the switch

Found by a model tester. It is the CA's part of `stopped-signer-opens-stage-gate`: the gate opened while the signer was stopped, and the CA switched it on its return although a router lacked the key.

**Cause.** A rollover kept the opening for good. A router without a key relied on any earlier opening for its standby.

**Fix.** An opening lasts 5 seconds, and ends when the router returns from a failure or a restart. Only an emergency relies on an earlier one, so that it needs no repository.

**Test.** `TestStageGateIsJudgedAgainAtTheSwitch`, `TestFirstKeyIsStagedForTheIslandThatItsRouterHasAtTheSwitch`.

**Cost.** A router that has lost its key waits for one more query. While the repository is down, it gets its standby only if that is two cycles old.

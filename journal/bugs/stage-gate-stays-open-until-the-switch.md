# An open stage gate stayed open until the switch

Found by a model tester. It is the CA's part of `stopped-signer-opens-stage-gate`: the gate opened while the signer was stopped, and the CA switched it on its return although a router lacked the key.

**Cause.** A rollover kept the opening for good.

**Fix.** An opening lasts 5 seconds, and ends when the router returns from a failure or a restart. Only an emergency and a router without a usable key rely on an earlier one, so that they need no repository.
Judging a first key again was tried. It made the start of a federation depend on a race: a router whose CA reached it just after another had opened a session with a foreign peer waited two cycles.

**Test.** `TestStageGateIsJudgedAgainAtTheSwitch`.

**Cost.** One query every 5 seconds while a rollover with an open gate waits for its router.

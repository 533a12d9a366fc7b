# A successor left the key of a lost emergency active

Bug 55, found by a model tester.

**How it showed.** A CA without the repository took an emergency, told the router and was lost. The key was active seven cycles
later.

**Cause.** The router's list of suspected keys only changed the cause of a later revocation.

**Fix.** A CA whose active key is on that list starts an emergency for all keys, as the actor `recovery`. Two cases remain: a
suspected key that is already draining waits for that drain, and a request that reached neither the repository nor the router
leaves nothing for a successor to find. The command has reported no success in either.

**Options.** The first attempt covered draining keys too. It added a second emergency to the key report when the running command
also moved its request, and changed the documented cause `unknown`; three scenarios failed.

**Test.** `TestSuccessorRepeatsAnEmergencyThatOnlyTheRouterKnows`.

**Cost.** A command that moves its request after the successor has started adds a second emergency. The report counts the
successor's from its own start.

**Also open.** A suspected key that a recorded scheduled rollover is about to replace waits for that rollover. Pre-empting it works,
but gives the cause `emergency` where `TestScheduledRolloverDoesNotRetireTheKeyOfALostEmergency` expects `unknown`.

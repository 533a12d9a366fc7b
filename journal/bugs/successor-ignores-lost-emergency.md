# A successor left the key of a lost emergency active

Bug 55, found by a model tester.

**How it showed.** A CA without the repository took an emergency, told the router and was lost. The key was active seven cycles
later.

**Cause.** The router's list of suspected keys only changed the cause of a later revocation. A CA that reached neither the
repository nor the router was the only holder of the request.

**Fix.** A CA whose active key is on that list starts an emergency for all keys, as the actor `recovery`. If a rollover is already
replacing or draining the key, it does so after two cycles, where it used to wait up to 144. And a command whose emergency is not
durable after a second appends it to the ledger itself, for the key that the ledger knows as active.

**Options.** An immediate emergency for a draining key added a second emergency to the key report when the running command also moved
its request, and changed the documented cause `unknown`; three scenarios failed. Naming the cut-off CA's own active key in the
ledger would let a successor that has replaced that key end the emergency without revoking anything.

**Tests.** `TestSuccessorRepeatsAnEmergencyThatOnlyTheRouterKnows`, `TestHeldRolloverDelaysALostEmergencyByAtMostTwoCycles`,
`TestSuccessorCarriesOutAQuarantineThatOnlyAnIsolatedCAAccepted`.

**Cost.** A command that moves its request after the successor has started adds a second emergency. The report counts the
successor's from its own start.

**Still open.** In [this script](../../knownissues/scripts/lost-emergency-retires-stolen-key) the command cannot reach the repository
either, and it ends with the CA. Every surviving process has then received the same messages as without the request, so it must act
the same: either no key is ever retired after a takeover, which loses routes in a scheduled rollover, or this one is. The command
has failed. With a reachable replica in its `--server`, the script passes.

Since the fix of bug 254, the script's stalled drain is held. So the key of the lost emergency is no longer retired, but stays valid, with
`gate_held` raised, until the operator repeats the failed command. The script now counts that as the bug too.

**A failed attempt.** A successor treated every draining key as possibly stolen. The script then passed, with a revocation after 18 s.
But the same run without the emergency request lost 20 of 20 routes in a scheduled rollover. That needs only a takeover, while this bug needs
an isolated and lost CA, and its command reports the failure. So the drain stays held.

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

**What remains is a failed request.** If the command reaches only a CA that reaches nobody, and both end, every surviving process has received the same
messages as without the request, so it must act the same. Nothing has been acknowledged, and P4 starts at an acknowledgement.
[The script](../../knownissues/scripts/lost-emergency-retires-stolen-key) used to require the revocation all the same, and killed the command before it could answer.
It now requires what can be wrong: the command exits with 1 and says to repeat it, the key is not shown as revoked, and the repetition removes the
key's routes at once, even after a scheduled revocation. With a replica in `--server`, the key is revoked without a repetition.
The first of these failed: the command said only "the connection was closed".

An outbox on the operator's host would add nothing. No process runs there to send it, and a later, unrelated command that did would start an emergency
which nobody has asked for at that time.

**A failed attempt.** A successor treated every draining key as possibly stolen. The script then passed, with a revocation after 18 s.
But the same run without the emergency request lost 20 of 20 routes in a scheduled rollover. That needs only a takeover, while this bug needs
an isolated and lost CA, and its command reports the failure. So the drain stays held.

**The script failed once under load,** when the successor's first answer was `active`. By the code, that is its answer for a record from before the switch, until the router has answered.
The script had given the record one second. It now also waits until the ledger has the switch; its checks are unchanged.

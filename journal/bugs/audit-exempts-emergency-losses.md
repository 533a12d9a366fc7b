# The audit exempts nearly every loss of an emergency

Model testers read it in the manual, and it had hidden [a real loss](emergency-abandons-slow-signer.md) of 1,200 prefixes at five routers.

**Cause.** A route under an emergency's key was exempt unless the drain was `complete` and the lab had no fault at all. An order needed a fault at any peer of any router of the path's networks, which the core always has.

**Fix.** The loss needs a revocation without a drain, the drain's deadline by the CA's own timestamps, a router on that route that cannot report, or a fault on that path ([rules](../../docs/audit.md#exemptions)).
The CA's `stalled` and `timeout` are no longer evidence. A stall is documented, but a stall without a fault on the path means that a re-sign was stuck or that the CA missed its progress, and either is a bug.
An index of the faults by pair of networks replaces a search of each router's peers for each route.

**Tests.** `TestEmergencyExemptsALossOnlyAtItsDeadlineOrWithoutADrain` and `TestEmergencyExemptsALossOnlyAfterAFaultOnThatPath`. They replace four cases of `TestP2`, two of which expected the exemption.

**Left.** The audit does not know which of a network's routers a route crossed, so a fault on any iBGP session of a signing router there counts. An emergency's revocation without a rollover counts as a `key revoke`.

## The label of 3.3 million lost prefixes

[A quarter-size run](../where-the-time-goes.md#a-quarter-of-the-preset) counted them under `emergency`, although no emergency had cost a route. Its logs are gone, and 240 routers under the same benchmark did not repeat it,
even with its allowances and the earlier rule. The code had two ways to that label, and unit tests show both:

| Step | State |
|---|---|
| Any downgrade through a network whose emergency key had just arrived became a root cause, even if a fault upstream explained it. | 7ddce0f2 limited that to sessions in a fallback. `TestDowngradeByAFaultKeepsItsReasonBesideANewEmergencyKey` fails without it. |
| The session then kept that reason for ever. Every later return of any prefix from unsigned to valid was a root cause `emergency`, which exempts losses downstream. | Fixed: the reason applies only to an impaired prefix, until it is valid again. `TestEmergencyIsTheCauseOnlyOfTheReturnOfARouteThatItCost` |

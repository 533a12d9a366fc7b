# A dead iBGP next hop resolved through a provider's aggregate

Bug 90. A model tester found it.

## Cause

Recursion skipped the router's own covering prefix.

## Fix

It stops at an originated prefix. It also stops at a blackhole route, even an unselected one: a dead router's own route to
the covering prefix had otherwise kept itself selected through the aggregate.

## Tests

The bug's script passes. `TestNextHopDoesNotResolvePastOriginatedPrefix` fails without the fix. `TestNextHopDoesNotResolveItselfPastAnUnselectedBlackholeRoute` failed without the later change.
`TestDeadNextHopDoesNotResolvePastABlackholeRoute` in `interop` covers selected and kernel blackhole routes, which already worked.

## Cost

None.

# A restart lost a multihop provider's routes

Bug 84. A model tester found it.

## Cause

The path to a peer was read from a table that included the router's own retained routes.

## Fix

If the kernel's route to the peer is the router's own, the path comes from other protocols' routes.

## Tests

The bug's script passes. `TestSessionIgnoresKernelRoutesOfAnEarlierProcess` fails without the fix.

## Cost

A peer that is reached through a BGP route can also resolve through a default route.

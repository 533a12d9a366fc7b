# A revived multipath hop was ignored, and a dead one used

Bug 89. A model tester found it.

## Cause

The router's copy did not follow the state of each hop.

## Fix

Dead IPv4 hops are skipped, and a link's first address makes the router read the routes again.

## Tests

The bug's script passes. `TestDeadMultipathHopIsUnusedUntilRevived` fails without the fix.

## Cost

Some address and link events cause one more dump of the routes; not measured.

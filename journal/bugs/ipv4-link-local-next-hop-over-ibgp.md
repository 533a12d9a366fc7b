# An iBGP next hop in 169.254.0.0/16 never resolved

Bug 94. A model tester found it.

## Cause

It was treated as an address on the session's link.

## Fix

Unless it is the peer's address, it is routed, and reflected unchanged.

## Tests

The bug's script passes. `TestIPv4LinkLocalNextHopOfAnotherLinkIsRoutedAndReflected` fails without the fix.

## Cost

None.

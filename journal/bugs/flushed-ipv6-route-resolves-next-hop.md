# A flushed IPv6 route still resolved a next hop

Bug 88. A model tester found it.

## Cause

The router's copy kept the IPv6 paths of a disabled link.

## Fix

Disabling a link flushes them too.

## Tests

The bug's script passes. `TestSilentlyFlushedIPv6RouteResolvesNothing` fails without the fix.

## Cost

None.

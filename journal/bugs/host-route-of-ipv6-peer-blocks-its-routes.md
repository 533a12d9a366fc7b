# An IPv6 peer's own /128 blocked its later routes

Bug 87. A model tester found it.

## Cause

The kernel's lookup of the gateway found that route.

## Fix

That of [bug 86](next-hop-behind-interface-route-refused.md).

## Tests

The bug's script passes. `TestHostRouteToIPv6GatewayDoesNotBlockLaterRoutes` fails without the fix.

## Cost

That of bug 86.

# A next hop behind an interface route was not installed

Bug 86. A model tester found it.

## Cause

The kernel refused the gateway in its own lookup.

## Fix

Gateways and group members are written `onlink`.

## Tests

The bug's script passes. `TestGatewayBehindGlobalScopeRouteIsInstalled` fails without the fix.

## Cost

`ip route` shows `onlink`.

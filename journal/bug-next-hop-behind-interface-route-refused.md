# A next hop behind an interface route was not installed

Bug 86. A model tester found it.

## Cause

The kernel refused the gateway in its own lookup.

## Fix

Gateways and group members are written `onlink`.

## Tests

The bug's script passes. `fib/monitor_test.go` and `policy/link_local_test.go` hold the tests of the kernel fixes; they were not run without
the fix.

## Cost

`ip route` shows `onlink`.

# A dead iBGP next hop resolved through a provider's aggregate

Bug 90. A model tester found it.

## Cause

Recursion skipped the router's own covering prefix.

## Fix

It stops at an originated prefix. The variant with a blackhole route remains.

## Tests

The bug's script passes. `fib/monitor_test.go` and `policy/link_local_test.go` hold the tests of the kernel fixes; they were not run without
the fix.

## Cost

None.

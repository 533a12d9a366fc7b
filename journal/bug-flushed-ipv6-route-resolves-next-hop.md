# A flushed IPv6 route still resolved a next hop

Bug 88. A model tester found it.

## Cause

The router's copy kept the IPv6 paths of a disabled link.

## Fix

Disabling a link flushes them too.

## Tests

The bug's script passes. `fib/monitor_test.go` and `policy/link_local_test.go` hold the tests of the kernel fixes; they were not run without
the fix.

## Cost

None.

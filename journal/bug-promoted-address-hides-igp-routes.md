# Renumbering an interface hid its IGP routes

Bug 85. A model tester found it.

## Cause

The loss of a link's local routes was taken for a flush of all its routes.

## Fix

If the link keeps an address, the routes are read again.

## Tests

The bug's script passes. `fib/monitor_test.go` and `policy/link_local_test.go` hold the tests of the kernel fixes; they were not run without
the fix.

## Cost

Some address and link events cause one more dump of the routes; not measured.

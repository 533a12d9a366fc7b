# After a restart, a link's loss did not end its session

Bug 91. A model tester found it.

## Cause

As in [bug 84](restart-loses-multihop-provider.md).

## Fix

That of bug 84.

## Tests

The bug's script passes. `TestSessionIgnoresKernelRoutesOfAnEarlierProcess` fails without the fix.

## Cost

That of bug 84.

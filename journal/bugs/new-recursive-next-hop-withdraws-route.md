# Bug 366: a new recursive next hop withdrew its route

A model tester found it; 8d20c4c shows it too. Twenty replacements of a route's next hop caused 19 withdrawals and kernel deletions.

**Cause.** A new next hop was first resolved from the kernel's routes alone, so its route replaced the selected one as unresolvable.

**Fix.** The table passes its transaction to the tracker, which resolves recursively at once.

**Test.** `TestNewNextHopIsResolvedRecursivelyWithinItsTransaction`, and the tester's script.

**Cost.** Up to 129 prefix lookups per recursion step for each new indirect next hop, within the transaction.

# Open bug: standard-cache-router-loses-late-resigns

Bug 73. A model tester found it. It is open, and no fix has been tried.

A router behind a standard cache loses routes whose re-signs take over two cycles, and the drain says `complete`.

Cause, as the tester read the code: internal/ca/rollover/drain.go:152. Fix: let a Pathseal router report to its CA when it has no Pathseal
cache; say `unconfirmed` otherwise.

The expected-failure test is [its script](../knownissues/scripts/standard-cache-router-loses-late-resigns).

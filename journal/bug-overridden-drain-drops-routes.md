# Open bug: overridden-drain-drops-routes

Bug 76. A model tester found it. It is open, and no fix has been tried.

Both gates are overridden after 144 cycles, and routes are lost.

The expected-failure test is [its script](../knownissues/scripts/overridden-drain-drops-routes).

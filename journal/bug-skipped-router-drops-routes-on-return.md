# Open bug: skipped-router-drops-routes-on-return

Bug 72. A model tester found it. It is open, and no fix has been tried.

A skipped router that returns after 1.5 cycles drops routes without asking for them.

Cause, as the tester read the code: internal/router/retired_keys.go:36, fallback/removed.go:142. Fix: a router whose view was stale was not
reachable, so the brief lets it count the 1.5 cycles from its return.

The expected-failure test is [its script](../knownissues/scripts/skipped-router-drops-routes-on-return).

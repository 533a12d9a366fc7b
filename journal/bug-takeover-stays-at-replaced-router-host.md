# Open bug 341: a successor stays at a router's former host

A model tester found it in the fix of bug 270.
If a moved router is down at a takeover while its former host answers, the CA delivers keys there until a reload; `router_address_differs` says so.

**Cause.** `runRouterCalls` changes the address only after a failure.

**Not tried yet.** Probing the configured address once per cycle.

The expected-failure test is [its script](../knownissues/scripts/takeover-stays-at-replaced-router-host).

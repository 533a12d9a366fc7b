# Open bug: descriptor-shortage-ends-router

Bug 83. A model tester found it. It is open, and no fix has been tried.

A brief shortage of file descriptors ends the router when a link comes up.

Cause, as the tester read the code: `reloadNetwork` opens new netlink sockets, and `Monitor.Run` returns any error
(internal/router/fib/monitor.go:59-65, :99), which ends the router's task group (internal/router/kernel.go:67, router.go:107).

The expected-failure test is [its script](../knownissues/scripts/descriptor-shortage-ends-router).

# A slow ROA source withdraws routes at a restart

A model tester found it. A restarted router sent End-of-RIB without a route that only a source with a delay of 15 s authorized, and that another source's ROA covered. Retaining peers dropped it.

**Cause.** Only the start of BGP waited for the sources, for `view_wait`.

**Fix.** End-of-RIB waits for them as for a missing peer, and then for the validation against their payloads. Advertising does not.
Treating invalid origins as not found meanwhile would have advertised hijacks at each such restart.

**Test.** `TestRestartedRouterHoldsOnlyEndOfRIBForItsROASources`, and the script.

**Cost.** While a source is down, peers keep a restarted router's outdated routes for up to `restart_time`.

# A paused router was hidden behind "and 2 more"

A model tester found it. It held a drain, and the line named two routers that waited for it. Also, the filter found no `AS64500/r1`, and counts read "1 routes".

**Cause.** The line took the first two of the CA's list. The filter knew only bare names, and the reasons had no singular.

**Fix.** Routers that have routes or have yet to answer come last. The filter takes qualified names, and the reasons and the order's alarm have a singular.
The repository names 16 routers in its own order, so among more holdouts a silent one can still be missing.

**Test.** `TestBrowserNamesASilentRouterFirstAndFiltersByQualifiedName`, `TestReasonCountsOneRouteInTheSingular`.

**Cost.** None.

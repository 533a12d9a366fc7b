# A router without a view had "applied the revocation late"

A model tester found it. A cut-off router restarted without any view, and the history cleared its warning.

**Cause.** Such a router reports the age 0, which the page took for a view that was just read.

**Fix.** The server derives the time of a read only from a view that exists. See also [the other warnings](dashboard-keeps-outdated-warnings.md).

**Test.** `TestBrowserTakesNoRouterWithoutAViewForConfirmed`.

**Cost.** None.

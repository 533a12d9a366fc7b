# A finished emergency's warnings did not follow the router

A model tester found it. After an emergency on a cut-off router, "may still sign with the old key" stayed red for good. A cleared "may still accept"
turned red again whenever that router was down, and for 3 seconds on a shared link.

**Cause.** The first was the rollover's record, shown as the present. The second was computed from the current report alone, and a linked history
was rendered before the first snapshot and not again until its next query.

**Fix.** The signer's warning follows the router's signing key or, if it does not answer, its CA or the ledger. The server remembers when each router's
last view was read. A query's result waits for the first snapshot, and is rendered again with each.
A dashboard that starts while the router is down has no such time, and still shows the router as unconfirmed.

**Test.** `TestBrowserClearsTheSignerWarningOnceTheRouterHasStopped`, `TestBrowserKeepsAConfirmationWhileTheRouterIsDown`, `TestBrowserShowsALinkedHistoryWithTheSnapshot`.

**Cost.** None.

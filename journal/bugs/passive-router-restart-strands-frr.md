# Bug 285: a restart with a passive FRR peer lost every route

A model tester found it. After 5 s of downtime there was no session until FRR's restart timer ended.

**Cause.** FRR 8.4 waits for the restarted speaker to connect (inferred from its timing), and the router never dialled a passive peer.

**Fix.** After a restart the router dials passive peers too, until their first session or for `restart_time`. Port 0 turns that off.

**Test.** `TestPassivePeerIsDialledAfterARestartUntilItsFirstSession`, and the tester's script with FRR.

**Cost.** `passive` alone no longer means "never dial". A lab gives the listener of a proxied link port 0, so that it cannot dial past the
proxy. `lab up` sets that port in a lab directory of an earlier release too
(`TestEarlierReleasesConfigurationLosesOnlyThePortsOfProxiedPeers`). A lab that the earlier release's `lab up` started keeps its ports until then.

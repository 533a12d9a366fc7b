# A removed router's drain restarted its fixed wait

A model found it with the black box's case `backup_predates_decommission`. A decommissioned router that still signed kept its key for over 13 cycles.

**Cause.** The fixed wait [counts from the last reported route](held-drain-leaves-foreign-router-no-time.md). The CA's log shows the gate changing for 30 ms about once a cycle,
which fits the refresh of a stalled peer: its routes count again until they are found stalled.

**Fix.** A drain that may ignore stalled peers keeps the wait's first start. Reported routes still hold its gate.

**Tests.** `TestRefreshedRoutesOfAStalledPeerDoNotRestartTheFixedWaitOfARemovedRouter`. The case passed in two runs, and failed in one beside them without the fix.

# At a short cycle, the refresh rate limit started the unsigned fallback

Found by injecting 96 UPDATEs under unknown keys into a lab without faults.

**Symptom.** Routers with fresh views and working caches restarted sessions without BGPsec. At a cycle of 12 s the audit had 127 violations of P2.

**Cause.** After a burst of four, the router and then its cache each defer a refresh by up to 0.1 cycle or 1 s. The router counts as cut off after
0.05 cycle without a new view. Below a cycle of 40 s, the two limits alone could exceed that.

**Fix.** The interval of both limits is at most a quarter of that timeout. From a cycle of 80 s on, nothing changes.

**Test.** `TestRateLimitsOfRouterAndCacheLeaveHalfOfTheCutOffTimeoutForTheRead`. The same injections then gave no violation, in one run beside the unfixed build.

**What remains.** A read that takes over 0.025 cycle can still start the fallback. At a cycle of 5 s and a load average of 550 on 32 cores, it did.

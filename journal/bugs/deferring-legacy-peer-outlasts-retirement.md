# A deferring legacy peer outlasted a retirement

A model tester restarted a legacy router 1.4 cycles after a scheduled revocation, and let it defer its table. A fresh router behind it used the revoked routes for 2.10 cycles.

**Cause.** [This fix](deferring-bird-loses-retained-routes.md) extended the retention for up to two cycles from the restart, although a retirement leaves only half of one.

**Fix.** Such an extension ends 0.45 cycle after the session. The script then measured 1.85 cycles.

**Cost.** BIRD's deferral of 240 s is covered, but [a longer one](../../knownissues/scripts/long-deferral-loses-retained-routes) is not.
By the code, a table that keeps progressing, and a Pathseal peer that does not sign, still get the longer limit.

**Test.** `TestRetentionForADeferringStandardPeerEndsAtTheDeferralDeadline`.

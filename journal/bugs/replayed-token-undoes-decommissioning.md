# A join token survived a decommissioning across a recovery

Found by a model tester.

**Symptom.** A recovery lost a router's token, the router was decommissioned, and a cache returned the token, which enrolled the router again.
A token also stayed valid if the decommissioning was lost, and its replay was skipped for a later enrolment.

**Cause.** The revocation was only a side effect of the decommissioning's event, so it depended on the order of the commits.

**Fix.** A replay compares the token's time with the router's version, and adds the revocation (`memberlog.Fold.PlanReplay`).

**Test.** `TestReplayRevokesOnlyTheTokensThatPrecedeADecommissioning`.

**Cost.** A lost token is also revoked if its router was first enrolled after it in the other branch, because no state says whether a decommissioning preceded that.

# The hold on RRDP after a recovery ran without a quorum

Bug 7. A model tester found it. RRDP resumed together with the quorum, and its first snapshot held a revoked certificate.

## Cause

The period was wall time since the epoch's first leader.

## Fix

A replica counts only the time in which it runs and has a leader. Restarting the period at each election was the other option; repeated
elections could then withhold RRDP for good.

## Tests

`TestRepublicationPeriodPausesWithoutQuorum` failed before the fix. The script `republication-period-runs-without-quorum` passes.

## Cost

RRDP resumes later by the time without a leader.

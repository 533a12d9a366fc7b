# The stage's fixed wait elapsed while the repository was down

Found by a model tester. The signer switched 2 s after the repository's return, before a cache that reads once per cycle had the key.

**Cause.** The wait was two cycles from the acknowledgement, whatever happened meanwhile.

**Fix.** The CA polls the stage gate throughout that wait, so a gap in its evidence shows an outage. Whatever exceeds a quarter of a cycle does not count.
The end of the wait is stored in `staged_at`. A CA that starts before that cannot know of outages, and waits again. Gaps in the lease's renewals were rejected as the signal: a hosted CA renews nothing, and a restart would hide them too.

**Test.** `TestFixedWaitOfAStageExcludesAnOutageOfTheRepository`, `TestRestartDoesNotRepeatAFinishedFixedWait`.

**Cost.** In an island of unknown extent, one more write of the record for each standby, and up to two more cycles after a restart of the CA. That includes its upgrade.

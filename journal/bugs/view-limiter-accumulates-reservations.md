# A cache's view reports are late after a period of load

A model review found it in a unit test. After 40 s with five views and five other changes a second, a report with only a new view took 51 s to reach the leader,
so a stage gate could wait that long. No release had the limiter, and seven loaded labs showed no such delay.

**Cause.** Each new view reserved a token of the limiter that spaces such batches. If another batch carried the view first, the reservation stayed.

**Fix.** The timer takes its token when it fires.

**Test.** `TestViewsThatOtherBatchesCarriedDelayNoLaterView`, on virtual time.

**Cost.** None.

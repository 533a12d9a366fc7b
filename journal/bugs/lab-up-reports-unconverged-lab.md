# `lab up` reported a lab as not converged

`TestDownLeavesNoProcessAndTheLabStartsAgain` failed once on overloaded cores: the command succeeded, and printed "1 prefixes are queued".

**Cause.** It queried the nodes again after the wait. The router's log shows no route change then. The count includes unacknowledged markers, which is the likely source; that was not reproduced.

**Fix.** It prints the status with which the lab converged. No cost. The test is unchanged.

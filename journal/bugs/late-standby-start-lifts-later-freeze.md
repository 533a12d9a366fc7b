# Bug 416: a standby's start lifted a later freeze

A model tester found it in an unreleased fix of bug 336. Both files dropped `freeze = true`, and the active CA set it again while the standby
was down. The standby started and took over, and the schedule ran without an alarm. A restored data directory had the same effect.

**Cause.** A setting that differed from the saved one was dated with the time of the start.

**Fix.** That fix is undone.

**Test.** `TestSuccessorKeepsAFreezeThatFollowsItsUnloadedEdit`.

**Cost.** [Bug 336](rolling-restart-ignores-configured-freeze.md) is open again.

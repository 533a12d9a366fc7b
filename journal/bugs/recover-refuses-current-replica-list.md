# Bug 329: a refused backup named no way to recover

A model tester found it in the fix of bug 323. After a replacement and a resize, `repo recover` refused an earlier backup with the current list, and offered a retired replica.

**Cause.** The backup knows only its own list, so it cannot tell this from the removal of a majority that holds later writes.

**Change.** The refusal stays. Its message names the recovery with a list of the earlier length, and the manual asks for a new backup after a resize.

**Test.** `TestRecoverRefusesToRemoveAMajorityOfTheReplicas`. **Cost.** Such a backup needs two recoveries.

The refusal breaks no promise: it precedes the first write to the disk. In a run, a backup of three replicas was refused with five that kept one of
its names. It recovered with three of those and then with all five, with the same 14 objects and valid routes.

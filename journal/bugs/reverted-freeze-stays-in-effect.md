# A reverted `freeze` stayed in effect

Bug 190. A model tester found it. `freeze = true` was set and removed while the repository did not answer, and no reload lifted it. It was a
regression from the fix of bug 110.

**Cause.** A host recognized its own freeze only if it read the entry back while its file still had the setting.

**Fix.** It stores that it has sent one, and takes the next configured freeze for its own unless another host has held the lease since.

**Test.** `TestConfiguredFreezeThatIsCommittedAfterItsRemovalIsLifted` fails without the fix.

**Cost.** The optional field `freeze_pending` in `routers.json`.

# Bug 447: a reload waited for a ROA source that it did not add

A model tester found this unreleased regression of bug 429's fix. With a backup source down since the start, a reload that removed another source and
a provider held all UPDATEs for 3 s.

**Cause.** `waitForOrigins` waited for every configured source.

**Fix.** It waits only for those that the reload added.

**Test.** `TestReloadDoesNotWaitForAROASourceThatItKeeps`, and the tester's script.

**Cost.** None.

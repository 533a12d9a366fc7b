# A hung disk blocked a router's reloads

Bug 203. A model tester found it. A reload that changed `originate_file` never applied and blocked all later ones. It was a regression from
the fix of bug 81.

**Cause.** The copy of that file was written without a timeout, under the configuration's lock.

**Fix.** The write times out after 5 s, and later ones fail at once until it has ended. The failure is logged.

**Test.** `TestHungDiskBlocksNoReloadOfTheOriginateFile` hangs without the fix.

**Cost.** The first reload on a hung disk takes 5 s, and the copy is outdated until the next reload.

# Bug 410: a reload's pause delayed next-hop resolution

A model tester found it in the fix of bug 384. A reload withdrew up to 60,000 recursively resolved routes and announced them again.

**Cause.** The kernel writer signals changes of covering routes, and it was paused.

**Fix.** The pause ends with a resolution.

**Test.** `TestPausedWriterKeepsItsQueueUntilItResumes`, and the tester's script.

**Cost.** The pause includes that resolution.

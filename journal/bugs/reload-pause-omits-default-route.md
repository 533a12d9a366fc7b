# Bug 411: a paused session still withdrew its default route

A model tester found it in the fixes of bugs 367 and 384. A customer had no route for 2 s while its specific routes waited.

**Cause.** The pause covered only the table's routes.

**Fix.** It also covers default routes and End-of-RIB.

**Test.** `TestPausedSenderChangesNoDefaultRoute`, and the tester's script.

**Cost.** None beyond that of the pause.

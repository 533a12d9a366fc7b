# One silent daemon blanked the dashboard

Bug 230. A model tester found it. A snapshot showed every member's daemon as unreachable. It was a regression from the fix of bug 154.

**Cause.** Every query waited 2 s for the search for a replica, and the snapshot only 1 s for the queries.

**Fix.** The snapshot reads the trust update before it starts its queries.

**Test.** `TestSilentDaemonHidesNoOtherFromTheFederation`. It fails
without the fix, and so does the tester's script.

**Cost.** Without a replica that answers, and beside a daemon that never has, one snapshot in 30 s takes 2 s longer.

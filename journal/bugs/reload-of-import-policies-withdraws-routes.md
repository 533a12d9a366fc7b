# Bug 384: a reload of two import policies withdrew routes

A model tester found this remainder of bug 367; 8d20c4c shows it too. Renumbering two local preferences withdrew 20,000 routes and announced them again.

**Cause.** Policies apply peer by peer, and peers with unchanged export policies followed each intermediate selection.

**Fix.** A reload that changes the table in several steps pauses all peers and the kernel writer.

**Test.** `TestReloadThatRenumbersTwoLocalPreferencesWithdrawsNoRoute`, `TestPausedWriterKeepsItsQueueUntilItResumes`, and the tester's script.

**Cost.** Every route change waits for such a reload, for at most a quarter of a cycle. Only nexthop groups fail over meanwhile.

# A paused router took a graceful restart for a BFD failure

A model tester paused a router for 2 s while BIRD restarted gracefully. The router withdrew 20 of 20 retained routes.

**Cause.** The worker reported the age of the last good packet, and the router subtracted that from the time at which it read the report. The report could also precede the reader's end of file.

**Fix.** The worker reports an instant on the boot clock. A session counts as ended once the kernel has its FIN or reset.

**Tests.** `TestBFDFailureThatIsReadLateBelongsToThePeersRestart`, and the script of this name.

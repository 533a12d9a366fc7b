# A blocked write delayed the failover by a second

A model tester found it. With updates pending for a peer whose path dropped all packets, the kernel route moved after 1.1 s instead of 0.15 s.

**Cause.** A closing session gave a running write one second to reach a message boundary for the NOTIFICATION. The routes were withdrawn only after the writer had returned.

**Fix.** `Close` interrupts the write. The control writer sends its remainder and the NOTIFICATION without the write lock, while the routes are withdrawn. That covers the hold timer and the prefix limit too.

**Test.** `TestCloseInterruptsABlockedWriteAndStillCompletesItsMessages` fails without the fix.

**Cost.** One copy of the interrupted batch.

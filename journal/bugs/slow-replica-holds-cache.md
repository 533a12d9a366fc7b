# One slow replica held a cache

Bug 17. A model tester found it. At 1.2 Mbit/s to one replica, a revoked key stayed in use for five cycles of 10 s.

**Cause.** Each 64 KiB of a response postponed the next attempt, without a limit on the whole read.

**Fix.** After each timeout, half a cycle and 3 to 30 s, a further replica competes with the running transfer, and the one that is behind is
then cancelled. Plain hedging would have put five transfers on a link that is itself slow. Every client of the repository shares this code.

**Test.** `TestSlowTransferCompetesWithOneFurtherReplicaAtATime` fails without the fix. The script now shows 0.5 cycle.

**Cost.** A client whose own link is slow shares it with a second transfer for up to four timeouts.

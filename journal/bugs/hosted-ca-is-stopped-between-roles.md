# `federation release` was refused just after a takeover

A model found it with other seeds of `TestMemberMovesToItsOwnCAAndBackWithoutLosingARoute`: 14 of the first 35 failed after a change of the simulator's interleavings, and one of those otherwise.

**Cause.** A hosted CA showed `standby`, then `stopped` while its tasks were replaced, then `standby` again. The command refuses a stopped CA.

**Fix.** The state is that of the lease, which outlives a change of role. 40 of 40 seeds pass.

**The fourth rollover was a mistake of the test.** A takeover retires its predecessor's standby key. It does so within the next rollover if that is already queued, and otherwise
in a rollover without a switch, by the actor `recovery`. The test counted that one. It now requires three switches, and allows only one such cleanup, of a key that has never signed.
The audit lists such rollovers as scheduled, which may explain the 30 [that a benchmark did not request](../continental.md); its records were not kept.

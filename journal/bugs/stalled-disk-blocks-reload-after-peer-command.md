# A hung disk blocked reloads after a peer command or a rename

Bug 250, found by a model tester. The fix of [bug 102](naming-peer-lifts-shutdown.md) added the variant with the rename.

**Symptom.** While the data disk hung, a reload that renamed a shut-down peer, or that followed a `peer` command, never finished.

**Cause.** The router wrote `peer-states.json` without a timeout while it held the configuration's mutex.

**Fix.** The write fails after 5 s, and later ones fail at once until it has ended. A reload continues, and a command returns the error.
A write that ends late is followed by one of the states in effect, so that a restart does not apply a refused command. Applying a command
without storing it was rejected: a confirmed shutdown must last across a restart.

**Test.** `TestPeerStatesDoNotWaitForAHungWrite`.

**Cost.** One reload or command waits 5 s. While the disk hangs, `peer shutdown`, `drain` and `enable` fail.

# Root's `repo status --config` created a data directory that the replica could not open

Bug 460, a remainder of 427. A model tester found it: after the loss of a data directory and that command, the replica exited with "permission denied".

Cause: locking the directory created it, with root as its owner. `repo recover` did the same before its refusal.

Fix: both commands treat a missing directory as blank and create nothing. `repo init` still creates one for the user who runs it.

Test: `TestStatusAndRecoveryCreateNoDataDirectory`. Cost: none.

# `repo replace` accepted any current replica as a retired one's successor

Bug 439, found by a model tester. After `repo replace repo3 repo6`, `repo replace repo3 repo2` exited with 0 and said to empty the directory of `repo2`.

Cause: any retired name with any current one counted as a repetition.

Fix: a repetition must name the recorded successor. A replacement by an earlier release has no such record, so its repetition cannot be checked.

Test: `TestReplacementThatLeavesNoQuorumIsRefused`. Cost: none.

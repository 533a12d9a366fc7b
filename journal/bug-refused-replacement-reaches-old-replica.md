# A refused `repo replace` went on to a replica of v0.2.0

Bug 382, a remainder of 347. A model tester found it: during an upgrade, the next replica applied a replacement that left no quorum.

Cause: the refusal had status 503, after which the command tries the next replica.

Fix: status 409. A replica of v0.2.0 that is asked first still has no check.

Test: `TestReplacementThatLeavesNoQuorumIsRefused`. Cost: the refusal of a replica that reaches too few others is final.

Open: the check is the replica's, so v0.2.0 applies such a replacement; see [the script](../knownissues/scripts/previous-release-replica-removes-majority).
The command cannot make it instead, since `--server` may name one replica, whose status has no address of another. Asking upgraded replicas first
would cover only the lists that include one, and was not tried.

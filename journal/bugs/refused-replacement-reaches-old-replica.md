# A refused `repo replace` went on to a replica of v0.2.0

Bug 382, a remainder of 347. A model tester found it: during an upgrade, the next replica applied a replacement that left no quorum.

Cause: the refusal had status 503, after which the command tries the next replica.

Fix: status 409. A replica of v0.2.0 that is asked first still has no check.

Test: `TestReplacementThatLeavesNoQuorumIsRefused`. Cost: the refusal of a replica that reaches too few others is final.

Open: the check is the replica's, so v0.2.0 applies such a replacement; see the script `previous-release-replica-removes-majority`, since deleted.
The command cannot make it instead, since `--server` may name one replica, whose status has no address of another.

Attempt: the command asked the replicas in descending order of `max_format_version`. The script passed, but still failed with only the v0.2.0
replica in `--server`. Release 8d20c4c also lacks the check and reports the current format version, so the order cannot avoid it.
Refusing replicas of v0.2.0 would prevent the replacement of a dead one before the upgrade. The attempt was undone.

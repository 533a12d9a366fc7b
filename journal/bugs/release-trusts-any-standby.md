# `federation release` took any standby for a member that has moved out

Found in the code by the final check, and not reproduced on processes.

- Effect: the command deletes the only copies of a hosted member's keys if its hosted CA is a standby without an error. That also held for a moment during a takeover
between the hosting processes, and for a CA that had started as a standby and had no answer from the repository yet.
- Fix: a standby reports an error unless it knows that a CA outside the hosting processes holds the lease.
- Test: `TestOnlyTheStandbyOfAMembersOwnCAHasNoError`.

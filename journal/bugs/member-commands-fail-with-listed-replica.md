# A listed replica failed a member's commands

Bug 165. A model tester found it. Six commands exited with 1 although they had taken effect.

**Cause.** A replica refuses its health to a member's operator, and commands took that for a failure to identify it.

**Fix.** The TLS handshake identifies the replica. `health --wait` ignores it unless no other daemon answered.

**Test.** `TestMemberCanListAReplicaForEveryCommand` fails without the fix.

**Cost.** None.

# Streaming commands accepted a revoked member's router

Bug 228. A model tester found it. It was a remaining variant of bug 154.

**Cause.** `OpenStream` did not read the trust update first.

**Fix.** Both kinds of request share that step.

**Test.** `TestFederationOperatorRefusesAMemberThatAListedReplicaKnowsAsRevoked` opens a stream first. It fails
without the fix, and so does the tester's script.

**Cost.** None.

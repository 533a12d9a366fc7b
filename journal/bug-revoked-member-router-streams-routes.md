# Streaming commands accepted a revoked member's router

Bug 228. A model tester found it. It was a remaining variant of bug 154.

**Cause.** `OpenStream` did not read the trust update first.

**Fix.** Both kinds of request share that step.

**Test.** `TestFederationOperatorRefusesAMemberThatAListedReplicaKnowsAsRevoked` opens a stream first. The tester's script failed before and
passes.

**Cost.** None.

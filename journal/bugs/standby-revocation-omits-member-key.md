# A standby's revocation of a member omitted its TLS key

Bug 276. A model tester reproduced this remainder of bug 50 on running processes. A host that had not been active since a member's enrolment
revoked it. A third, outdated directory certified the same TLS key, and the replicas accepted it.

**Cause.** The command wrote key entries only for the keys that its directory knew.

**Fix.** The active trust anchor compares the keys in its record with the root's revocations, and publishes a further CRL for the revoked
keys without an entry. It does not write the authority's file, which belongs to the commands.

**Test.** `TestSupplementRevokesKeyThatTheRevokingRootDidNotKnow` fails without the fix, and the case above now passes.

**Cost.** One more CRL in the trust update until the root's next one covers it.

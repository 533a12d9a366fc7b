# A join kept an AS number that the federation had removed

Found by a model tester.

**Symptom.** `join` succeeded with a token of `--replace`, and the router never got a key.

**Cause.** Only `--router-asn` was checked against the member's resources, and not the number of the enrolled router.

**Fix.** The router's resulting number is checked at the token's creation and at its use.

**Test.** `TestRouterJoinRevokesUnrecordedCredentialsAndKeepsTheEnrolledSettings`.

**Cost.** None.

# A repeated join reset a router's AS number

Found by a model tester.

**Symptom.** A router of an additional AS number joined again with `--replace`. Its keys were revoked, and it got keys that it could not use.

**Cause.** The join replaced the whole enrolment with what the token stated. That also dropped the router's address and `standard_rtr`.

**Fix.** A token without `--router-asn` keeps the enrolled number. A host that keeps its configuration file says so, and then keeps its address and `standard_rtr` too.

**Test.** `TestRouterJoinRevokesUnrecordedCredentialsAndKeepsTheEnrolledSettings`.

**Cost.** The join request has the optional field `config_kept`.

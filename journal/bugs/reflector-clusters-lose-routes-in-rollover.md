# Bug 64: reflectors withdrew their clients' routes from each other

A model tester found it. When an origin's routes became unsigned, a third reflector lost up to 3,120 of 20,000 prefixes for 0.54 s.

**Cause.** Two reflectors each selected the other's route, and only eBGP routes stood in for a withdrawal.

**Fix.** A client's route does too. [Bug 63](full-mesh-loses-routes-when-signing-resumes.md) has the options and the cost.

**Test.** `TestReflectorSendsItsClientsRouteInPlaceOfWithdrawal`.

# An order kept the key of a dead router without BGPsec peers

A model tester killed a signing router whose peers were all legacy routers, and started an order. Its key stayed valid for two cycles, although no route depended on it.

**Cause.** Only a BGPsec peer could witness that a signer had stopped.

**Fix.** If its last report lists no session and none that is pending, the close of its connections to its caches is that evidence, once its heartbeats are overdue. No cost.

**Test.** `TestKilledSignerWithoutBGPsecSessionsHoldsNoDrain`.

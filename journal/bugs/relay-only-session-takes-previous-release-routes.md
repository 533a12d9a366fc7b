# A relay-only session took the routes of v0.4.0

A model tester reviewed [that fix](late-first-view-ends-relay-for-good.md). A v0.4.0 router restarted and got its view late. Its upgraded peer, which required BGPsec, lost 20 of 20 retained routes for 119 s.

**Cause.** The peer admitted the session, and v0.4.0 sent its table unsigned on it.

**Fix.** Only a router with the feature bit `0x8000` is admitted without BGPsec. No cost.

**Test.** `TestRequiredBGPsecAdmitsOnlyAPeerThatSendsNoRouteWithoutIt`.

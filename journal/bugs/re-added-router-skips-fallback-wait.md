# Bug 149: a router that was enrolled again did not wait for a cut-off router

A model tester found it. Two reloads removed and restored a router, which kept signing with its valid key. It then switched beside a cut-off router
with `require_bgpsec`, which lost its routes.

**Cause.** The stage gate exempted every rollover of the actor `recovery`, on the assumption that its router has no usable key.

**Fix.** The key that the router reports decides, not the actor. That also covers a router that was restored with a key that still drains.
Cancelling the decommissioning's drain was rejected: the standby may be revoked already, and other recoveries would keep the exemption.

**Test.** `TestRouterThatIsEnrolledAgainWithItsKeyWaitsForACutOffRouter`.

**Cost.** Such a router keeps its old key for as long as a scheduled rollover would wait.

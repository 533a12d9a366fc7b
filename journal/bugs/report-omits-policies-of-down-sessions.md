# Bug 293: a router's report omitted the policies of sessions that were down

A model tester suspected it, and a test of one router confirmed it. The router counted as accepting unsigned routes, although an export policy would reject
them once its session returned.

**Cause.** The report read the policies that were bound to established sessions.

**Fix.** It reads the configured ones, as it did for `require_bgpsec`.

**Test.** `TestReportCoversThePoliciesOfAPeerWithoutASession`.

**Cost.** Such a policy on a peer that stays down or disabled also makes stage gates wait for routers that seem dead, for up to 144 cycles.

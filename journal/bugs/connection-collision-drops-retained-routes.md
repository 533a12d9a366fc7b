# A connection collision dropped retained routes

Bug 175, found by a model tester.

**Symptom.** A restarted peer closed, with Cease 6/7, a connection that the router had already established. All 100 retained routes
were withdrawn.

**Cause.** `EndSession` took every end of a session for a second restart, which drops what is still retained (RFC 4724 section 4.2).

**Fix.** A session that carried no UPDATE, and whose end allows graceful restart, leaves the retention as it was before the session.
Testing for the subcode alone was rejected: a reset can overtake the NOTIFICATION. The original deadline applies, so such sessions
extend nothing.

**Test.** `TestConnectionCollisionKeepsRetainedRoutes` and `TestSessionsWithoutUpdatesDoNotExtendRetention`.

**Cost.** A peer that really restarts again before its first UPDATE keeps its routes until the first deadline.

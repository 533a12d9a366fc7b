# An ending view dropped the routes of the sessions that restarted last

Bug 198, a remainder of bug 97, found by a model tester.

**Symptom.** With a 10 s cycle and four peers that reconnect after 3 s, the removal of the only cache lost 75 of 100 prefixes for up to
7 s.

**Cause.** Sessions left BGPsec one at a time, each with a timeout of `restart_time`, whatever the time until the view emptied.

**Fix.** When BGPsec is turned off, all sessions with graceful restart restart together, and a wait for an upgrade ends. Peers without
graceful restart drop the router's routes, so they still go one at a time, but share a quarter of a cycle. Keeping the keys longer was
rejected: it would exceed the cache's Expire Interval.

**Test.** `TestSlowPeerDoesNotKeepOtherSessionsOnAnExpiringView`.

**Cost.** The router then receives and sends all of those tables at once, unsigned. Slow peers without graceful restart can overlap.

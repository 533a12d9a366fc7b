# An emergency reported an unconfirmed drain as complete

Found by a model tester. A router behind a standard cache lost 20 of 20 routes, after a dry run without risks.

**Cause.** Only scheduled drains counted the routers that cannot report.

**Fix.** Every drain does, and the dry run lists `no_drain`.

**Test.** `TestEmergencyDrainIsUnconfirmedWhileARouterCannotReport`.

**Cost.** None.

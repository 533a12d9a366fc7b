# A one-way failure was taken for a restart

A model tester cut the path from a router to BIRD with `bfd graceful`. BIRD reported Down and closed its connection, and the router retained its routes in 22 of 24 failures.

**Cause.** Any BFD failure next to the end of a session counted as the peer's restart.

**Fix.** A Down with the diagnostic "control detection time expired" comes from a running peer, and always withdraws the routes.

**Test.** `TestOnlyADownForAnExpiredDetectionTimeIsIndependentOfThePeersControlPlane`.

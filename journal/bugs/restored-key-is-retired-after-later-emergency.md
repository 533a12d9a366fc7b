# A restored key counted as retired after a later emergency

Bug 212. A model tester suspected it from the code, and a unit test showed it; it was not run on processes.

A recovery loses a key's scheduled revocation, and its router then has an emergency. The restored revocation listed the key as retired, so routers
would keep routes under a key that may be stolen.

Cause: the check used the router's emergency with the last position, which can be an older restored one, and the time of the key's first
revocation, which can be that of a republication.

Fix: such a key is omitted from the served list if any emergency of its router is later than the scheduled revocation's own time. It stays in the
internal list, so that the serial advances as on replicas of earlier releases, which still serve it.

Test: `TestRestoredKeyIsNotRetiredAfterALaterEmergency`. Cost: none.

# An interrupted drain reports `complete`

A model review suspected it, and a unit test confirmed it. A drain with the fallback had seen routes under a key again, an emergency revoked that key, and the result could still be `complete`.

**Cause.** [An earlier fix](decommission-drain-restarts-its-fixed-wait.md) keeps the time at which such a key first had no routes, and the result took that time for proof.

**Fix.** The key counts as drained only if no router has reported a route since.

**Test.** `TestRevocationAfterRoutesHaveReturnedInterruptsADrainWithTheFallback`.

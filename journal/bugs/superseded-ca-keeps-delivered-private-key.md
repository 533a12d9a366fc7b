# A superseded CA kept a delivered private key

Found by a model tester. Its disk was full during the delivery, and the lease then moved.

**Cause.** Only the active role wrote `routers.json`.

**Fix.** A standby erases every private key in that file, retries, and raises `router_state_not_saved` meanwhile.

**Test.** `TestSupersededCAErasesItsPrivateKeys`.

**Cost.** None.

# A delayed delivery replaced a newer key

Found by a model tester. TCP retransmitted an abandoned delivery after an emergency had finished. The router took the revoked key and erased its valid one.

**Cause.** Deliveries under one lease had no order, and the router had never heard of that key.

**Fix.** A delivery names the key that the CA has last read from the router, which refuses it if it has received another since.
A sequence number would have to be stored at both ends. Stopping each abandoned key first fails for one that is only draining, with which the router may sign.

**Test.** `TestDelayedDeliveryDoesNotReplaceALaterKey`, and `TestDeliveryNamesTheKeyThatTheRouterHasReported` for the CA.

**Cost.** `POST /v1/signing-key` has the optional field `predecessor`. The protection needs both the CA and the router upgraded.

# Bug 181: an emergency spared an external router's next key

A model tester found it. While a rollover waited for the operator's switch, an emergency revoked the next key after 0.5 cycle instead of at once.

**Cause.** The emergency revoked only a standby at once. A key that is offered for a switch is active in the CA's state, so it was drained.

**Fix.** An emergency also revokes at once the external key of an unconfirmed switch, whether a scheduled rollover or an earlier emergency offered it.
Draining it in case the router has already switched was rejected: the router holds the key, and the manual promises the revocation.

**Test.** `TestEmergencyRevokesTheNextKeyOfAnUnconfirmedSwitchAtOnce`.

**Cost.** A router that has switched without a confirmation loses its routes until it has a new key or stops signing.

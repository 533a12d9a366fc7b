# A takeover used a router's former address

Bug 270, found by a model tester. After the takeover an emergency revoked the key and delivered no other, so the router's routes stayed
unsigned.

**Cause.** The CA called only the address in its file, and overwrote the one in the member record.

**Fix.** Until a reload or restart, or until the router answers at the configured address, a failed call is repeated at the recorded one.
TLS checks the router's identity at both. The record keeps the address that has answered. An alarm at the standby was the other option; two
hosts may rightly use different addresses.

**Test.** `TestRestoredCAReachesARouterAtItsRecordedAddress`.

**Cost.** The alarm `router_address_differs`. [Bug 341](bug-takeover-stays-at-replaced-router-host.md) replaced the alternation with a probe.

**The router's kind.** An outdated `external = true` had the same effect. A successor now keeps the recorded `external` and `standard_rtr`
until a reload or restart, with the alarm `router_kind_differs`, unless its host has [loaded a later change](bug-rolling-restart-ignores-configured-freeze.md).
Always keeping them would ignore a rolling restart. The record has the time of their last change. A router that stays external this way has
no commands, because the record must not choose what a CA executes. The test is `TestSuccessorUsesTheLaterKindOfARouter`.

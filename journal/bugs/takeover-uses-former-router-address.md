# A takeover used a router's former address

Bug 270, found by a model tester. After the takeover an emergency revoked the key and delivered no other, so the router's routes stayed
unsigned.

**Cause.** The CA called only the address in its file, and overwrote the one in the member record.

**Fix.** Until a reload or restart, or until the router answers at the configured address, a failed call is repeated at the recorded one.
TLS checks the router's identity at both. The record keeps the address that has answered. An alarm at the standby was the other option; two
hosts may rightly use different addresses.

**Test.** `TestRestoredCAReachesARouterAtItsRecordedAddress`.

**Cost.** The alarm `router_address_differs`. [Bug 341](takeover-stays-at-replaced-router-host.md) replaced the alternation with a probe.

**Open, given up.** `external` and `standard_rtr` follow the file. In [the script](../../knownissues/scripts/takeover-treats-router-as-external),
an outdated `external = true` makes an emergency revoke the key and deliver no other, with the alarm `operator_action_needed`.

**Failed attempt.** A successor kept the recorded values, unless its host had loaded a later change; always keeping them would ignore a rolling
restart. The script passed, but bugs [412](router-kind-change-loses-recovered-roa.md), [415](upgrade-ignores-router-kind-change.md)
and [417](recovery-makes-router-external-again.md) followed. They occur with correct files on both hosts, whereas this bug needs an
outdated one, so the attempt was undone.

**Later.** The [member's log](../member-log.md) has fixed what this entry leaves open.

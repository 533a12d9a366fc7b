# A takeover used a router's former address

Bug 270, found by a model tester. After the takeover an emergency revoked the key and delivered no other, so the router's routes stayed
unsigned.

**Cause.** The CA called only the address in its file, and overwrote the one in the member record.

**Fix.** Until a reload or restart, or until the router answers at the configured address, a failed call is repeated at the recorded one.
TLS checks the router's identity at both. The record keeps the address that has answered. An alarm at the standby was the other option; two
hosts may rightly use different addresses.

**Test.** `TestRestoredCAReachesARouterAtItsRecordedAddress`.

**Cost.** The alarm `router_address_differs`. While both addresses are tried, a silent router takes two timeouts to count as unreachable.
`standard_rtr` and `external` still follow the file.

**Open.** In `takeover-treats-router-as-external`, an outdated `external = true` makes an emergency revoke the key and deliver no other.
The route stays unsigned, with the alarm `operator_action_needed`. A missing `standard_rtr` has no script: the standby raised `config_differs`,
and after the takeover another member's gates skipped the router as silent, but five rollovers with its cache paused for 0.8 cycle lost no route.

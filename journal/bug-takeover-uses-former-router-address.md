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

# Open bug: exported-blackhole-lacks-next-hop

Bug 180. A model tester found it. It is open, and no fix has been tried.

`route export` writes an IPv4 blackhole route without NEXT_HOP.

Cause, as the tester read the code: `handleMRTExport` in router/mrt.go.

The expected-failure test is [its script](../knownissues/scripts/exported-blackhole-lacks-next-hop).

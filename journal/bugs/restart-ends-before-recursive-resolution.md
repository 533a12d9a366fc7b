# End-of-RIB overtook recursive next-hop resolution

Bug 80, found by a model tester.

**Symptom.** A customer withdrew all 20,000 routes with a recursive next hop during a restart.

**Cause.** Until the kernel writer starts, next hops are resolved every 250 ms, and nothing waited for that.

**Fix.** The router requests a resolution and waits for its selection before it advertises, and before End-of-RIB. A shorter
interval would only narrow the race.

**Test.** `TestResolveNextHopsWaitsForANewResolution` covers the barrier, and
`TestAdvertisingAndEndOfRIBWaitForNextHopResolution` its use. Both fail without the fix.

**Cost.** Up to two more resolutions at each start.

# Bug 383: a restored address did not return as next hop

A model tester found it in the fix of bug 372. After an address was absent for 1 s, the session kept one of a subnet that its peer lacked.

**Cause.** The replacement stayed for as long as it was assigned.

**Fix.** A session prefers its first address whenever the interface has it.

**Test.** `TestDefaultNextHopOfTheOtherFamilyFollowsRenumbering`, and the tester's script.

**Cost.** While the first address is absent, a peer without the other subnet has no route. The router cannot know a peer's subnets.

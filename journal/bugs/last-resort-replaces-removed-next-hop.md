# Bug 380: a last resort replaced a removed next hop

A model tester found it in the fix of bug 372. After a link's last global IPv6 address was deleted, FRR had no kernel route through the router.

**Cause.** The session changed to the IPv4-mapped next hop, which goes without the link-local one that FRR had used.

**Fix.** Only another assigned address replaces the next hop. **Test.** `TestDefaultNextHopOfTheOtherFamilyFollowsRenumbering`, and the tester's script.

**Cost.** Until the link has such an address, the removed one stays advertised beside the link-local one.

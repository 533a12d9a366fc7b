# Bug 405: a temporary address replaced the router ID as next hop

A model tester found it in the fixes of bugs 372 and 380. A link had an IPv4 address for 1 s, which stayed the next hop.

**Cause.** `router_id` counted only as a last resort, to which no session returned.

**Fix.** It counts as an assigned address, so a session that starts with it keeps it.

**Test.** `TestAddedAddressDoesNotReplaceTheRouterIDAsNextHop`, and the tester's script.

**Cost.** A link's first IPv4 address becomes the next hop only in the next session.

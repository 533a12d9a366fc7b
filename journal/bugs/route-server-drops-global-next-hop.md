# A route server dropped the global next hop

A model tester found it. From a client with a link-local session, other clients got `::` and the link-local address, or no route on another link.

**Cause.** The table stored only the address that the router itself resolves.

**Fix.** It stores both. A route server passes the global one on, after the same checks as for any next hop. Clients with link-local sessions on the sender's link also keep the
link-local one, because they may share no global prefix. Preferring the global address on import would have made such routes unresolvable at a server with `kernel_table`.

**Test.** `TestRouteServerPassesOnTheGlobalNextHopOfALinkLocalSession`, and `TestStationGetsBothNextHopsAndNonTransitiveCommunitiesBeforePolicy`, which fails without the fix.

**Cost.** 32 bytes for each distinct header of a path. Paths share those.

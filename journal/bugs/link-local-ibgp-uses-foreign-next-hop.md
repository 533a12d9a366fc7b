# Bug 348: a link-local iBGP session used the next hop of another link

A model tester found it; 8d20c4c shows it too. BIRD passed its provider's next hop on unchanged, and all traffic went to an address that the link lacked.

**Cause.** On a link-local session, `SelectNextHop` always preferred the link-local address of a next hop.

**Fix.** On an iBGP or multihop session it does so only for the peer's own address, or if there is no global one.

**Test.** `TestLinkLocalNextHopOfAnotherLinkDoesNotReplaceTheGlobalOne`, and the tester's script.

**Cost.** A third party's next hop on the shared link of such a session now needs a route to its global address.

# A best external route outlasted its revocation

Two model testers found it. With one iBGP session of a mesh down, a peer used a revoked or withdrawn route for almost six cycles.

**Cause.** A signing router also sends a best external route while it selects an unsigned iBGP route, but the table published changes of unselected routes only beside a valid one.

**Fix.** It publishes them beside any iBGP route, in the one function that decides that.

**Cost.** One more change record for an update of an unselected route, while an unsigned iBGP route is selected.

**Test.** `TestBestExternalRouteBesideAnUnsignedRouteEndsWithItsWithdrawal`.

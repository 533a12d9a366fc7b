# Bug 373: the dashboard put a router into its member's main AS

A model tester found it with a router of an additional ASN, whose iBGP session became a link; 8d20c4c shows it too.

**Cause.** The topology used the ASN of the TLS identity.

**Fix.** It uses the router's own, at no cost.

**Test.** `TestIslandsEndAtLegacyAndFailedSessions`, and the tester's script.

# A router that does not sign removed key communities

Two model testers found it; the second script was `foreign-router-key-removes-key-communities`. Its cache served the router keys of another RPKI. The signing router behind it kept a cut-off router's revoked routes.

**Cause.** Any fresh view ended the communities, although this one could not judge them.

**Fix.** A router without `bgpsec` always passes them on. It adds none, so that costs no UPDATE.

**Test.** `TestRouterThatDoesNotSignPassesOnKeyCommunitiesUnderAFreshView`.

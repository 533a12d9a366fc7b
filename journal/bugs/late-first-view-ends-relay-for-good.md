# A late first view ended the relay for good

A model tester restarted a router that has only the relay while its peer was down. With `require_bgpsec` at either end it never got a session, a view or a route again.

**Cause.** After `view_wait` a router without a view offers no BGPsec. The requirement then refused the session that would relay the view.

**Fix.** The requiring end sets the feature bit `0x20000`. A relay session between two signing routers stays up without BGPsec, carries no UPDATE, and restarts when the view arrives.
Sending the table unsigned instead would replace the routes that the requiring peer retains with routes that it rejects.

**Cost.** Two feature bits. With an earlier release at either end, the session is still refused.

**Test.** `TestRequiredBGPsecDoesNotKeepALateViewFromTheRelay`.

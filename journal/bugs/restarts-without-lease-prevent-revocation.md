# A CA that kept restarting without its lease never revoked

A model review found it in the code. With no leader and a restart every 3 s, the key of a stored emergency was valid after four cycles.

**Cause.** Every start gave itself 5 s to get the lease and switch the router first.

**Fix.** The state records a start that has not recovered. If that followed the emergency's deadline, the next start revokes at once.

**Tests.** The script of this name, and `TestFrequentRestartsWithoutALeaseDoNotPreventARevocation`. **Cost.** One optional field in `routers.json`, so the CA must be able to write that.

# A hung disk blocked a CA's change of role

Bug 204. A model tester found it. After any TLS revocation, a healthy-looking standby took the lease, closed its API and ran no emergency.

**Cause.** The write of `tls-published.pem` had no timeout, and a change of role waits for every task.

**Fix.** It times out after 5 s and raises `tls_revocation_pending`. The router's write of `withdrawn-keys.json`, which a shutdown waits
for, has the same timeout.

**Test.** `TestHungDiskFailsTheSynchronizationInsteadOfBlockingIt` fails without the fix. The tester's
script failed before and passes.

**Cost.** None.

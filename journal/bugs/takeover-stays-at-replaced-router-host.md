# Bug 341: a successor stayed at a router's former host

A model tester found it in the fix of bug 270. If a moved router was down at a takeover while its former host answered, the CA delivered keys
there until a reload. If the former host was silent, each call to it delayed a delivery to the new one by up to 10 s.

**Cause.** One goroutine tried both addresses, and changed between them only after a failure.

**Fix.** While the recorded address is in use, another goroutine probes the configured one. Its first answer cancels any call to the
recorded address, and ends the fallback until [the next failure](former-host-boot-ends-address-fallback.md).

**Tests.** `TestSuccessorUsesTheConfiguredAddressWhileItAnswers`, `TestSilentRecordedAddressDelaysNoCallToTheConfiguredOne`.

**Cost.** One probe per second and moved router. Of two running hosts with the router's credentials, the CA uses the configured one, even if
its file is outdated. A silent configured address delays the first call after a takeover by one timeout.

# A repeated rollover of the trust anchor blocked the standby's confirmations

Bug 391, a regression of 361 and 364. A model tester found it: after the repetition of a lost rollover, the standby never confirmed `federation revoke`.

Cause: the repetition has the same key in another certificate. The repository compared bytes, and refused the TLS update with the succession.

Fix: it compares public keys. After a refused succession the trust anchor sends the TLS update alone and confirms revocations. It stores the
repository's successions unless its own list is longer; then the alarm stays and names the file.

Tests: `TestSuccessionsAreComparedByPublicKey` and `TestRefusedSuccessionDoesNotBlockRevocation`. Cost: two requests after each refusal.

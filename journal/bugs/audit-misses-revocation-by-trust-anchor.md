# The audit misses a revocation by the trust anchor

A model tester saw false violations of P2 and P3 in 4 of 6 labs with a paused replica, after `key revoke --as-federation`. That case had no script, and was not repeated.

**Cause.** The command logged the key only once it had a connection to a replica. If the trust anchor answered first, the audit counted from the later event of the key's CA.

**Fix.** The request to the trust anchor is logged in the same way, and so is its refusal.

**Test.** `TestRevocationThatOnlyTheTrustAnchorReceivesIsRecorded`.

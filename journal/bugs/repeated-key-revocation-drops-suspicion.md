# Bug 325: a second key revocation lost its suspicion during a quorum loss

It was suspected from the code, and then shown on real processes. Without a quorum, `key revoke` was followed by the same with `--suspected-at`
three hours earlier. Both said that the CA keeps retrying, and the report later had a compliant emergency of 21 s.

**Cause.** `RevokeKey` ignores a revoked key, and the handler sends its own ledger entry only once the member record is durable.

**Fix.** `RequestRevocation` adds the earlier suspicion to an unpublished revocation, and makes an unpublished scheduled one an emergency.
If the repository already has the first revocation, the CA still keeps nothing of a failed second request, and the error now says to repeat it.

**Test.** `TestRepeatedRequestAddsItsSuspicionToAPendingRevocation`.

**Cost.** None.

The failed second request breaks no promise: it is not acknowledged, its error says to repeat it, and the key is already out of the views.

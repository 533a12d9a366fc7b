# `federation revoke` confirmed a TLS revocation that the repository had skipped

Bug 49, found by a model tester.

**How it showed.** A standby with the retired TLS root took over. The command exited with 0, and the revoked member's operator
kept its access.

**Cause.** The repository skips a retired root's CRL without an error, and the trust anchor took the successful request as the
acknowledgement.

**Fix.** The request file names the time of the TLS revocation. It stays until the trust update read back from the repository has
that entry in a CRL of the current root. The command's error names the outdated file as a cause.

**Options.** Checking the authority file against the repository would confirm the request once an operator overwrote that file
with another host's, which lacks the revocation.

**Test.** `TestRevocationWithReplacedTLSRootStaysPending`.

**Cost and limits.** An optional field in `asN.revoking`. A revocation that is still pending when the root is replaced is
confirmed only after its repetition or `--finish`.

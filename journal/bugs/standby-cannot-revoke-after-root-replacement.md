# After a replacement of the TLS root, a standby could neither issue nor revoke

Found by a model tester.

**Symptom.** The standby had new credentials and no alarm. After its takeover, `tls revoke` and every `join` failed.

**Cause.** Its `tls-authority.json` kept the certificate from the old root, which no renewal replaces.

**Fix.** The chain of a CA's new credentials contains the authority's new certificate, so the CA installs it from there. An operator has put those files in place, so a leaked root cannot cause that. If it fails, the CA raises `tls_authority_outdated`.

**Test.** `TestTLSRootIsNotRetiredBeforeAStandbyOrAMemberWithoutALogHasMoved`.

**Cost.** None.

# A failed signature lost a revoked member's retained origins

**How it showed.** With three replicas on v0.3.0 and the trust anchor's TPM stopped, `federation revoke` revoked the member in the ledger. After the TPM had returned,
the member's route was origin `not-found`, `federation origins` was empty, and no alarm was raised. With the TPM running, the ROAs were retained.

**Cause.** To validate a departed member's last ROAs, the trust anchor issues its certificate again, which needs a signature. It took any error for a certificate that had never been published,
and recorded an empty copy, which is final. Once the log has started, that record needs a signature too, so there the store had to return between the two.

**Fix.** An unavailable key store fails the selection, which is repeated. `TestOriginsOfARevokedMemberSurviveAnUnavailableKeyStore` covers it.

**Tried without a finding.** Four orders and a revocation beside a hung token; an order and a revocation without the store, followed by `repo recover` from an earlier disk;
and the replicas' serials beside v0.3.0. Each decision took effect once, and the origins were retained.

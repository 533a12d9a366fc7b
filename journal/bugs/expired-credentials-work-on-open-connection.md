# An expired certificate worked on an open connection

Bug 52, found by a model tester.

**How it showed.** `POST /v1/freeze` succeeded three cycles after the operator's certificate had expired.

**Cause.** Validity was checked only in the handshake.

**Fix.** The revocation check of open API connections and RTR sessions, on both sides, also checks expiry.

**Test.** `TestOpenConnectionIsRefusedAfterPeerCertificateExpires`.

**Cost and limits.** A node whose certificate expires is cut off then, and no longer at its next connection.

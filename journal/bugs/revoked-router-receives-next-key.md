# A router with revoked TLS credentials received the next private key

Bug 46, found by a model tester.

**How it showed.** Three cycles after `tls revoke` of a router, an emergency rollover delivered the standby's private key to it.

**Cause.** An HTTP client checked the server's revocation only in the handshake, and the CA's polls kept the connection from
becoming idle.

**Fix.** `httpapi.Client`, which every role uses, checks the server before it writes a request on a connection, when the response
arrives, and after each read of the body.

**Options.** Dropping all connections at each trust update is simpler, but lets any member make the whole federation repeat its
handshakes, and leaves running requests alone.

**Test.** `TestClientSendsNothingToRevokedServerOnOpenConnection`, `TestClientRefusesResponseOfServerRevokedDuringRequest` and
`TestClientEndsStreamOfRevokedServer`.

**Cost and limits.** A few map look-ups for each request and read, not measured. If the server already has new credentials, one
request on an old connection can fail. A server still completes a request that it authorized before the caller's revocation.

# Later revocations hid a key from its cut-off signer

A model tester revoked a cut-off router's key, and then 1,190 others. The router signed with its revoked key again, and its peer rejected 20 of 20 routes.

**Cause.** Each peer got the same list: the latest 1,024 revoked keys of the federation.

**Fix.** The list also has up to 2,048 keys of the peer's own network. That fits the limit of 4,096 that earlier releases accept.

**Cost.** Two binary searches and a pass over the withdrawals without a record, for each session and view.

**Test.** `TestRouterNamesAPeersRevokedKeyDespiteLaterRevocations`.

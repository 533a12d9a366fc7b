# `key revoke` fails with three running replicas

A model tester found it. Two of the three running replicas had just started with empty directories, and the command failed each time.

**Cause.** A replica admitted a peer's request only if its own ledger had the key, so the record never got a second signature.

**Fix.** A replica that lacks the key takes its ASN from the peer's record, if the signed request is the federation's, or that of the member with this ASN. It derives the cause and
the time itself, and bounds the expiry, so the peer can add nothing. A member's key under one of its further ASNs still needs three replicas that know it, or `--as-federation`.

**Test.** `TestRevocationNeedsOnlyOneReplicaThatKnowsTheKey`, `TestClaimedKeyIsAdmittedOnlyAsFarAsTheRequestJustifies`.

**Cost.** None.

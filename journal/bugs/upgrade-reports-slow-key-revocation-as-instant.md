# A slow revocation from before the ledger was reported as instant

Bug 271, found by a model tester. A `key revoke` that a repository outage delayed by 20 s had a duration of 0 in `key report` after the
upgrade.

**Cause.** The entry had only the time of the request, which is also the end of validity of a key that the ledger has not seen published.

**Fix.** Such an entry is dated at the acknowledgement, with the request as its suspicion. That applies to the routers' state, the event log
and the provisional ledger.

**Test.** `TestKeyRevocationFromBeforeTheLedgerKeepsItsDuration`.

**Cost.** `key show` gives the request of such a key as its suspicion.

**Earlier imports.** A CA that gains the lease compares its event log with the ledger, and appends the acknowledgement as the key's
withdrawal. That can only lengthen a row, and only until the ledger's start. Test: `TestEventLogCompletesAnEarlierImport`.

# `key revoke` could not find a retired key

Bug 58, found by a model tester.

**How it showed.** It exited with 2 for the key of a decommissioned router, or one that later rollovers had displaced.

**Cause.** The command searched `GET /v1/keys`, which lists only the CA's trimmed state.

**Fix.** With `include_ski`, that query also returns the named key from the ledger.

**Options.** Listing all of the ledger's keys would change `key list`. Asking a replica would need one in `--server`.

**Test.** `TestKeyQueryIncludesTheNamedKeyOfARemovedRouter`.

**Cost.** One optional query parameter, which earlier releases ignore.

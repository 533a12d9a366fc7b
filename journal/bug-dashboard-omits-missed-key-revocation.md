# Open bug: dashboard-omits-missed-key-revocation

Bug 169. A model tester found it. It is open, and no fix has been tried.

The dashboard lacks `missed revocation` after `key revoke --as-federation` with the member's CA down.

Cause, as the tester read the code: dashboard/static/main.js:38 reads only the holdouts of CAs' finished rollovers, not the ledger's
revocation times.

The expected-failure test is [its script](../knownissues/scripts/dashboard-omits-missed-key-revocation).

# Open bug 339: a delayed revocation by a v0.2.0 trust anchor counts as instant

A model tester found it beside bugs 271 and 295.
`key report` gives 0 s for a delayed `federation revoke` while only the trust anchor runs v0.2.0.

**Cause.** The replicas add the entry at the publication, and the report takes its time as the start.

**Not tried yet.** Treating the start of such an entry as an estimate.

The expected-failure test is [its script](../knownissues/scripts/upgrade-reports-member-revocation-as-instant).

# Bug 159: commands did not wait for a takeover

A model tester killed the active CA. `key revoke --as-federation` and `schedule freeze` failed at once until the standby took over.

- Cause: a group of one address never waits (see bug 158), and the schedule commands used the query for reads.
- Fix: the grouping of bug 158, and `UpdateActiveCAs`, which waits and keeps the ledger position of its first query.
- Tests: `TestFederationOperatorFindsTheSuccessorOfTheTrustAnchor`, `TestReadsAndUpdatesReachTheSuccessor`.
- Cost: these commands wait up to two minutes instead of failing.

# Open bug: fort-server-misses-changes

Bug 37. A model tester found it. It is open, and no fix has been tried.

FORT 1.5.4 as a server stops following the repository, through a defect of FORT.

Cause, as the tester read the code: the defect is FORT's: stored copies of its `deltas_head_for_each` subtract without a check when the list
is too short, and load the snapshot only for an empty list. Pathseal's notification (internal/repo/history.go, `buildNotification`) follows
RFC 8182. The promise needs narrowing, or the manual a warning.

The expected-failure test is [its script](../knownissues/scripts/fort-server-misses-changes).

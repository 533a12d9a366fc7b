# A restored history gap lost its open start

Bug 303. A model tester found it: after a takeover before the ledger started, a `missing` row ended before it began, and a period with a
lost emergency was compliant.

Cause: the restoration of entries replaced a zero event time with the entry's time. For a gap, zero means an unknown start.

Fix: a restored gap keeps its start and its end. A stored gap that starts after its stated end is read as having no known start.

The lost emergency is in the event log of the former lease holder. When that host gains the lease, it appends the keys and finished
emergencies from before the import that the ledger lacks. An emergency's entry ends the use of routes under its router's retired keys, so it
waits until two cycles after the last retirement. The period is reported as missing, before and after.

Tests: `TestRestoredGapKeepsItsUnknownStartAndItsEnd`, `TestEventLogCompletesAnEarlierImport`. Cost: one pass over the event log per lease.

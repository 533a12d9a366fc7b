# A restored history gap lost its open start

Bug 303. A model tester found it: after a takeover before the ledger started, a `missing` row ended before it began, and a period with a
lost emergency was compliant.

Cause: the restoration of entries replaced a zero event time with the entry's time. For a gap, zero means an unknown start.

Fix: a restored gap keeps its start and its end. A stored gap that starts after its stated end is read as having no known start. The lost
emergency itself is not recovered; its period is reported as missing.

Test: `TestRestoredGapKeepsItsUnknownStartAndItsEnd`. Cost: none.

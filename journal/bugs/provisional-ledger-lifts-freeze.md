# Before the ledger started, a takeover lifted a freeze

Bug 163. A model tester found it.

While a replica runs v0.2.0, a takeover lifts a freeze.

Cause, fix, test and cost are those of [bug 162](provisional-ledger-repeats-lifted-quarantine.md). The outdated state had the mark of
the import and no freeze, so the CA took the schedule for running.

# Open bug: preempted-emergency-is-never-recorded

Bug 174. A model tester found it. It is open, and no fix has been tried.

Of more than 16 pre-empted emergencies during a repository outage, the earliest never reach the ledger.

The expected-failure test is [its script](../knownissues/scripts/preempted-emergency-is-never-recorded).

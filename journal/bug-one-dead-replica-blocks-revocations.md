# Open bug: one-dead-replica-blocks-revocations

Bug 12. A model tester found it. It is open, and no fix has been tried.

With one replica dead, two that restart together stop all revocations although four run.

The expected-failure test is [its script](../knownissues/scripts/one-dead-replica-blocks-revocations).

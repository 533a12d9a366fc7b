# Open bug: late-emergency-switch-shortens-drain

Bug 60. A model tester found it. It is open, and no fix has been tried.

A late switch shortens an emergency's drain to 0.1 cycle, although the hour leaves time.

The expected-failure test is [its script](../knownissues/scripts/late-emergency-switch-shortens-drain).

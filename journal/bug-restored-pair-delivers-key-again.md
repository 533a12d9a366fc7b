# Open bug: restored-pair-delivers-key-again

Bug 59. A model tester found it. It is open, and no fix has been tried.

A CA and its router are restored together, and a key is delivered a second time.

The expected-failure test is [its script](../knownissues/scripts/restored-pair-delivers-key-again).

# Open bug: emergency-spares-external-next-key

Bug 181. A model tester found it. It is open, and no fix has been tried.

While a rollover waits for an external router's switch, an emergency revokes its next key after 0.5 cycle instead of at once.

Cause, as the tester read the code: `startRollover` in ca/rollover/phases.go revokes only standby keys.

The expected-failure test is [its script](../knownissues/scripts/emergency-spares-external-next-key).

# A recovery backdated the emergency of a retired key

Bug 210, a variant of bug 170. A model tester found it: after `repo recover` from a backup, the row of a retired key that was reported as
stolen began at its retirement.

Cause: the CA restores both revocations before it publishes, so the key still counted as published. A lost revocation with the cause `unknown`
was also restored as an emergency if the key had one later. Conversely, a member's emergency had no effect if the federation's later revocation was restored first.

Fix: an imported emergency has its own time whether or not the key is published. `unknown` is restored as `scheduled` if any entry says so.
An emergency that is restored after the federation's revocation is recorded as an earlier suspicion.

Tests: `TestRestoredEmergencyOnARetiredKeyKeepsItsTime` and `TestEmergencyThatIsRestoredAfterTheFederationsRevocationKeepsItsStart`.
Cost: none. The row ends when the CA has published again, since the recovered repository held the key until then.

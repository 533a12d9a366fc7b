# An emergency on a retired key was backdated

Bug 170. A model tester found it.

The emergency row of a retired key is dated at its scheduled revocation.

Cause: a key kept the time of its first revocation, and the summary of a period dropped every key that had left the views before it.

Fix: the key also keeps the time at which it was first reported as stolen after it had left the views. The row starts then, or at an earlier
suspicion, and the summary selects the key by that time. The first time stays, because it ends the validity of an imported key.

Test: `TestEmergencyOnARetiredKeyStartsAtItsOwnTime`. Cost: 24 bytes per key in memory. The field is derived, so no stored format changes.

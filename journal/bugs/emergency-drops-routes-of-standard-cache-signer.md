# An emergency dropped the routes of a hung signer behind standard caches

A model tester who reviewed [that fix](emergency-drops-routes-of-stalled-signer.md) paused such a signer for 74 s. Its key was revoked as the drain began, and 20 of 20 routes were lost until it ran.

**Cause.** Every router that can report had answered, which counted as evidence that none had failed.

**Fix.** While the CA's calls to a signer that cannot report time out, only the stall timeout and the limit of 0.6 cycle end the drain.

**Cost.** Such a signer's key stays valid for that long too if it runs, and the path from its CA drops packets.

**Test.** `TestEmergencyDrainsTheKeyOfAHungSignerThatCannotReport`.

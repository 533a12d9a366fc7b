# A failing disk stalled a restored CA's key rollover

Bug 403, a regression of 376. A model tester found it: a CA with the files of an earlier key and a failing disk stayed in phase `stage`.

Cause: the CA now saves its certified key in every phase, and an error of that write blocked each transition.

Fix: only the end of phase `revoke`, which destroys the old key, depends on the write.

Test: `TestUnsavedPreviousKeyDoesNotStallRollover`. Cost: none.

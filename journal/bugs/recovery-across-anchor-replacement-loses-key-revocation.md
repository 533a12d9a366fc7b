# A recovery lost revocations by the trust anchor's later key

Bug 215. A model tester found it: after a recovery from before a replacement of the trust anchor's key, the federation's later key revocations
stayed lost although the trust anchor ran.

Cause: the entries were restored before the key's succession. The repository refused their signatures, and the CA took each refusal as final.

Fix: a CA repeats such an entry until it is accepted or the federation revokes the key again. Meanwhile it raises `ledger_not_saved`, and keeps
the earlier epoch in its cache file for a restart. Publishing the succession first would not help a member's CA, which must not wait for the trust anchor.

Test: `TestRevocationUnderALostAnchorKeyIsRestoredAfterItsSuccession`. Cost: until then, that file lacks the entries of the new epoch.

# The federation's revocation hid a member's pending one

Bug 305. A model tester found it: a `key revoke --suspected-at` was on the disk of a stopped CA when the federation revoked the key. The
report had 0 s instead of three hours.

Cause: the CA sent no entry for a key whose recorded cause was `federation`.

Fix: it sends its own emergency revocation while that starts earlier than the recorded one, by the ledger's own rule of admission.

Test: `TestPendingRevocationIsRecordedAfterTheFederations`. Cost: replicas of a release without that rule ignore the entry, and the CA
repeats it once per cycle until their upgrade.

# A copy from before the first start counted as an original disk

Bug 153. A model tester found it.

A copy from before an epoch's first start counts as an original disk, and an acknowledged revocation can be lost.

Cause: `repo init` and `repo recover` store no file identity, so that their result can be moved. A disk without one counted as original at any later start.

Fix: it never does. An epoch's first start needs no original disk, and marks each disk that takes part, as it already did for blank ones.

Test: `TestCopyFromBeforeTheFirstStartIsNotIntact`. Cost: none measured, and no format changes.

# Three commands refused their repetition after a full disk

Bug 353. A model tester injected ENOSPC at a later file of `federation init`, a first `tls issue` and `federation certify`.

Cause: each took the first file of its failed run for the result of a complete one.

Fix: a failed `init` removes the keys that it has created. `tls issue` writes the certificate first unless it replaces a key. `certify`
answers a member again if the request has its keys and resources; a TLS key that was never recorded does not count as another one.

Tests: `TestFailedInitCanBeRepeated`, `TestFailedIssueCanBeRepeated`, `TestCertificationIsRepeatedOnlyForTheSameKeysAndResources`.

Cost: an identical `certify` renews the member, where it was refused. A killed `init` is still refused, because its directory looks like
that of a federation which has lost its TLS root.

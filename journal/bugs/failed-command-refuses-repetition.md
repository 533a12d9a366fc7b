# Three commands refused their repetition after a full disk

Bug 353. A model tester injected ENOSPC at a later file of `federation init`, a first `tls issue` and `federation certify`.

Cause: each took the first file of its failed run for the result of a complete one.

Fix: a failed `init` removes the keys that it has created. `tls issue` writes the certificate first unless it replaces a key. `certify`
answers a member again if the request has its keys and resources; a TLS key that was never recorded does not count as another one.

Tests: `TestFailedInitCanBeRepeated`, `TestFailedIssueCanBeRepeated`, `TestCertificationIsRepeatedOnlyForTheSameKeysAndResources`.

Cost: an identical `certify` renews the member, where it was refused. A killed `init` is still refused, because its directory looks like
that of a federation which has lost its TLS root.

That breaks no promise. `init` was killed at each of its five files. At the first, the repetition succeeds. At the next three, the repetition and
`tls issue` exit with 2, so no node can depend on the directory. At the last, the directory works, and `tls issue` writes the missing `ca.pem`.
The guide says to use a new directory.

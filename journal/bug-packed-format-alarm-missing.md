# Open bug: packed-format-alarm-missing

Bug 105. A model tester found it. It is open, and no fix has been tried.

`peer_lacks_packed_format` is missing for routes that became packed while they were sent unsigned.

Cause, as the tester read the code: `addPrefixes` (internal/router/egress/batch.go:161, :183) skips a route that is in `sentUnsigned`, so
`setSentForm` never adds it to `unconvertible`.

The expected-failure test is [its script](../knownissues/scripts/packed-format-alarm-missing).

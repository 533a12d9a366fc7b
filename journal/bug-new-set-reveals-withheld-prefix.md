# Open bug: new-set-reveals-withheld-prefix

Bug 104. A model tester found it. It is open, and no fix has been tried.

A regrouping names a withheld prefix in a new packed set.

Cause, as the tester read the code: only a change of the selected route releases a member (internal/router/egress/first_signer.go:85), so
`regroup` (origin_sets.go:214) still counts a prefix that the export policy now rejects.

The expected-failure test is [its script](../knownissues/scripts/new-set-reveals-withheld-prefix).

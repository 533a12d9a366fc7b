# Open bug: oversized-route-listed-as-advertised

Bug 103. A model tester found it. It is open, and no fix has been tried.

`peer advertised` lists a route that was withdrawn as too large.

Cause, as the tester read the code: router/egress/batch.go:359 marks it before encode.go:70 withdraws it.

The expected-failure test is [its script](../knownissues/scripts/oversized-route-listed-as-advertised).

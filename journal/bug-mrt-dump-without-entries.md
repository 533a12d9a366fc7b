# Open bug: mrt-dump-without-entries

Bug 100. A model tester found it. It is open, and no fix has been tried.

Importing BIRD's dump of an empty table removes all imported routes.

Cause, as the tester read the code: bgp/mrt/dump.go:203 refuses only if an entry was skipped.

The expected-failure test is [its script](../knownissues/scripts/mrt-dump-without-entries).

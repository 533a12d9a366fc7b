# Open bug: earlier-resume-lifts-second-freeze

Bug 111. A model tester found it. It is open, and no fix has been tried.

An earlier `schedule resume` undoes a second freeze.

Cause, as the tester read the code: ledger/admit.go:130.

The expected-failure test is [its script](../knownissues/scripts/earlier-resume-lifts-second-freeze).

# An earlier resume lifted a second freeze

Bug 111. A model tester found it.

An earlier `schedule resume` undoes a second freeze.

Cause: the freeze of a frozen schedule was not recorded, so the basis of the resume was compared only with the first.

Fix: a freeze that was requested after the one in effect is recorded. A repeated request has an earlier basis and still changes nothing.
The resume of a running schedule is still not recorded: it would make the ledger refuse a concurrent freeze.

Test: `TestEarlierRequestDoesNotUndoASecondFreeze`. Cost: one entry for each further freeze, whose time and reason replace those of the first.

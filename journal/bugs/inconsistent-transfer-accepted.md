# A duplicate RTR announcement cancelled its withdrawal

Bug 33. A model tester found it. The router kept the withdrawn payload and reported no error.

**Cause.** `sortedset.Apply` removed each pair of an announcement and a withdrawal before it compared them with the set.

**Fix.** Changes of one item are checked in their order first. This covers ROAs, router keys, retired keys and an unknown withdrawal
followed by an announcement.

**Test.** Three cases of `TestApplyRefusesInconsistentChanges` fail without the fix.

**Cost.** A delta with withdrawals needs a stable sort. A full table has none and is unchanged. Not measured.

# A second recovery crashed a waiting replica

Bug 195. A model tester found it. A replica that had heard of one `repo recover` but not copied it panicked at the next. It was a regression
from the fix of bug 3.

**Cause.** `adoptLineage` read the retained disk's entries again, from the empty log of the epoch that it had adopted.

**Fix.** It keeps a disk that is already retained.

**Test.** `TestReplicaKeepsItsLogWhenItAdoptsASecondEpochBeforeTheFirstSnapshot` panics without the fix.

**Cost.** None.

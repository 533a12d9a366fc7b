# `repo recover` removed a majority of the replicas

Bug 281. A model tester found it by reading, and a test showed it. The command accepted a change from seven replicas to three, or from five
to one, although the removed ones can hold the only copies of acknowledged writes.

**Cause.** Only the manual stated the limit.

**Fix.** The command refuses a list with at most half as many replicas as the disk has.

**Test.** `TestRecoverRefusesToRemoveAMajorityOfTheReplicas` fails without the fix.

**Cost.** A large reduction takes several steps, and three replicas cannot become one.

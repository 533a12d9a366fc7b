# A repeated emergency postponed an external router's revocation

Found by a model tester who reviewed the fixes of orders and emergencies. Two repetitions kept the key for 1.3 cycles.

**Cause.** The switch's deadline counted from the latest request.

**Fix.** The first request gives the key its deadline, which bounds every later switch.

**Test.** `TestRepeatedEmergenciesDoNotPostponeAnExternalRoutersRevocation`.

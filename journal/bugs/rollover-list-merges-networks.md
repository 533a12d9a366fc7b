# `rollover list ROUTER` merged two networks

Bug 229. A model tester found it. It was a remaining variant of bug 161.

**Cause.** The command asks every CA, since a decommissioned router is in no CA's list.

**Fix.** It refuses a name for which several networks have rows.

**Test.** `TestRolloverListRefusesARouterNameOfTwoNetworks`. It fails
without the fix, and so does the tester's script.

**Cost.** None.

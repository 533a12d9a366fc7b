# Bug 311: `lab up` after `lab down` took over a minute

A model tester found it. All routes were back within seconds, but no session was synchronized.
Bug 322 is a duplicate, also from a model tester: the small lab took 129 s instead of 16 s. With the fix, that script measured 10 s.

**Cause.** Every router took its start for a graceful restart, and withheld End-of-RIB until it had its neighbours'. Only a timeout ends
that wait: see [bug 262](late-pathseal-neighbours-end-tables-early.md).

**Fix.** After the whole lab has stopped, no peer retains a route. So `lab down` removes the routers' record of the boot, and they start as after a reboot.

**Test.** `TestDownLeavesNoProcessAndTheLabStartsAgain` now allows 55 s without progress instead of three minutes. It fails without the fix.

**Cost and limits.** The wait remains after `lab down --host`, after a supervisor's crash, and for routers whose files are in another host's copy of the directory.

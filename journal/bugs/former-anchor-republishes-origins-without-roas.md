# A former trust anchor published the copies of a member that had returned

Bug 278. A model tester reproduced this remainder of bug 197 on running processes. One host saved copies as `member_without_roas`. Under the
standby, the member published a ROA and withdrew it. After a recovery the first host published its copies again.

**Cause.** Nothing in the repository showed the return, since that member's manifests continue either way.

**Fix.** The trust anchor's record names, for each member, the manifest whose ROAs last replaced its copies. Copies that were saved before
that return are outdated.

**Test.** `TestSavedOriginsOfMemberWithoutROAsEndAtItsReturnUnderAnotherHost` fails without the fix, and the case above now passes.

**Cost.** The optional field `returns` in the record and in `retained-origins.json`.

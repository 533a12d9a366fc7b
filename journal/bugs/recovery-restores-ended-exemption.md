# A recovery restores an ended exemption

A model tester found it. After `rollover exempt --end` and `repo recover` from an earlier backup, the exemption was in force again for 90 days,
although every CA and a federation cache ran.

**Cause.** `gates_exempted` was not among the kinds that the trust anchor follows, so only another replica could return it.

**Fix.** The trust anchor follows the kind and enters each router's latest exemption in the federation's log, as it does an order. Its copy of the ledger
names the kinds that selected it, and is read again from the start when they differ, which covers the exemptions from before an upgrade.

**Test.** `TestEndOfAnExemptionEntersTheLogOnceAndCanBeRestored`, `TestFileWithOtherKindsKeepsItsEntriesAndIsReadAgain`.

**Cost.** One commit for each exemption. The federation's checkpoint and the header of the ledger's copy each have a new optional field.

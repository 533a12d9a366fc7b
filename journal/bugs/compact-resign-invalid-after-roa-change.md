# Bug 61: re-signs did not verify after a ROA change

A model tester found it. With an export rule that prepends by origin state, a ROA change during a rollover made 2,048 to 4,096 of 60,000 routes invalid at the neighbour.

**Cause.** Exports read the new ROAs from the switch of the view on, but the affected prefixes were marked as changed only later. In between, a compact re-sign
covered a pCount that it does not carry.

**Fix.** Egress keeps its own reference to the ROAs. `UpdateOrigins` replaces it in the transaction that marks every route of the affected sessions as
uncompared, so these are sent whole until the comparison has reached them. Storing the sent pCount would cost memory per route and session, and leave outdated
communities. A receiver that requests the UPDATE after a failed verification would not make the sender's re-signs right.

**Test.** `TestResignsVerifyWhileROAsChangeThePrependCount`.

**Cost.** While a ROA change is compared, sessions whose export policy reads the origin state get UPDATEs in place of re-signs.

# The panel of an order vanished before the order had finished

A model tester found it. The panel went with the last revocation, while `rollover status --all` showed members `purging` and named a stopped CA.
It also went without a quorum, and a second order hid the first.

**Cause.** The dashboard read only the last order that had keys left, and a failed read of the ledger counted as no order.

**Fix.** It makes the query of `rollover status --all` while an order has a key or an emergency left, and shows each order of the answer in which a
member is not done. A run on a lab showed that a later order still hid one in its purge, from the command too, so the answer now has those.
Without a quorum it keeps the last answer, with its time and the error. A dashboard that has had none says that
an order is in progress if a CA reports one.

**Test.** `TestBrowserShowsEachOrderWithKeysLeftAlsoWithoutAQuorum`, `TestBrowserShowsAnOrderUntilItsMembersAreDone`, `TestOrderIsUnfinishedUntilEveryMemberIsDone`,
`TestProgressOfTheLastOrderIncludesEarlierOnesInTheirPurge`.

**Cost.** The page's own `/api/snapshot` has `orders` instead of `ledger.order`. A leader on v0.4.0 gives only the latest order, as to the command.

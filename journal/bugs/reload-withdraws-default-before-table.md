# Bug 430: a reload withdrew the default route before the table that replaced it

A model tester found it by moving a customer from a default route to the full table. The customer lacked all 60,000 routes at the withdrawal.

**Cause.** Every change of the router's own default routes preceded all other UPDATEs, which suits only an announcement.

**Fix.** Their withdrawal follows the changes that are queued once the export comparison and the reload's pause have ended. Later changes do not delay it.

**Test.** `TestOwnDefaultRoutesAreWithdrawnAfterTheTableThatReplacesThem`, `TestFurtherExportChangeKeepsTheWithdrawalOfDefaultRoutes`, and the tester's script.

**Cost.** A peer keeps the default routes until it has been sent that queue.

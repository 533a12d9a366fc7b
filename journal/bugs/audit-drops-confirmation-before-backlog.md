# The audit drops a confirmation that precedes a backlog

A full-size run found it: an order with a site cut off for four minutes failed its audit with 283 violations of P2. The 20 that the report lists are
withdrawals of best external routes on one iBGP session of a starved host, "unsigned to absent, and no input of the lab changed this prefix there".

| Time | Event for 53.247.45.0/24 |
|---|---|
| 0 s | The sender selects its iBGP peer's route, and keeps advertising its own as the best external route. |
| 82 s | The peer confirms the replacement. The sender queues the withdrawal and logs an external update. |
| 280 s | The peer processes the withdrawal, within a logged backlog from 44 s to 313 s. |

**The router was right.** Both routers were taking full tables after the cut, and the session was four minutes behind. The peer had confirmed
that it no longer needed the route, and the sender's log has every record that the rules ask for.

**Cause.** To save memory, the audit's first pass discarded an external update that came within half the settle time of its change. It assumed that the UPDATE
then arrives within the settle time of that change, which was 271 s here. This one did not. The backlog could not reach the change either, because it began later.

**Fix.** Such an update is kept if a logged backlog of that session lasts until the settle time of the change ends. No rule changes: the update
still needs its own prefix, session and traced change, and its reason exempts no loss.

**Test.** `TestPromptConfirmationExplainsAWithdrawalInABacklog` has the run's times, and fails without the fix. A scan of the sender's real log keeps that prefix's update
only with the fix. The whole audit could not be repeated, because the other routers' logs are gone, so the 263 unlisted violations were not examined.

**Cost.** For that session the audit keeps 177 entries of 32 bytes instead of 7, and holds 494 during the scan. A session without such a backlog keeps no more than before.

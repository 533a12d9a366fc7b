# Bug 449: moving a ROA to another origin briefly withdrew its routes

A model tester suspected it, and a script against the real system showed it. Two customers announced 20,000 prefixes, and one RTR serial moved the ROA
between them. Six moves caused 46,804 withdrawals at a third peer. 8d20c4c shows it too.

**Cause.** The revalidation took the peers in any order, so it could reject the old route before it admitted the new one.

**Fix.** A first pass revalidates the rejected routes. A peer whose revalidation takes over 0.1 cycle is still finished later, so that it cannot delay
the others. [Bug 450](roa-change-precedes-new-selection.md) is the same loss through an export rule.

**Test.** `TestROAThatMovesToAnotherOriginWithdrawsNoRoute`, and the script.

**Cost.** A ROA change scans the table twice and validates the affected rejected routes twice. Newly invalid routes go after the first pass. That was
not measured.
[Bug 461](roa-repair-withdraws-customer-routes.md) changed how the passes are split.

# Bug 450: an export rule sees new ROAs before the selection does

A model tester found it as a variant of bug 449. A router accepts invalid origins with a low preference and rejects them at export. Six
moves of a ROA between two customers' 20,000 routes caused up to 120,000 brief withdrawals, although a valid route always existed. 8d20c4c shows it
too, with 13,728 in one run.

**Cause.** `switchSnapshot` gives the export policies the new ROAs for all prefixes at once, while the selection follows chunk by chunk. Meanwhile the
rule rejects the route that is still selected.

**Attempt.** Calling `UpdateOrigins` after the revalidation caused 106,052 withdrawals, because the old ROAs then reject the new selection. A fix
needs the origin state stored with each route, or a pause of those peers at every ROA change, which would also delay the withdrawal of revoked routes.
Neither was built.

**Fix.** [Generations](../atomic-generations.md): a prefix is not exported between the switch of the ROAs and its new selection.

**Test.** `knownissues/scripts/roa-change-precedes-new-selection`. With the default rejection at import (`--control`), nothing is withdrawn.

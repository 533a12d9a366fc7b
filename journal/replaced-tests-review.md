# Review of the tests that changed after v0.2.0

A model review, by a reviewer that wrote none of the changes. It read every modified or removed test since 837ecc6 (about 130 files, most
only reformatted), and the audit's new allowances. The question for each: is it as strict as before, or does the revised design force it?

## Limits and exemptions

| Change | Verdict | Action |
|---|---|---|
| `TestRouterOfAnotherMemberDoesNotDelayAnEmergency/stopped`: 6 s to 10 s | Forced: a stall lasts the hold time, and the slack is the same. But 10 s is also the drain's deadline, so the limit hardly told the two apart. | It now requires `stalled`, and at least the hold time. |
| P3: a stale view may lack a key after 6/7 of a manifest's lifetime | Forced: a cut-off cache keeps its view, so the router expires keys itself, and 6/7 is the least that a running CA leaves. It exempts no loss. It had no test. | Cases on both sides of the bound |
| Routes under a retired key | P1 and P4 are as before: `valid` needs every key in the view, and these routes count as use of the key. Neither had a case. | Cases for `valid` after the revocation and for use beyond two cycles |
| An invalid route under a missing key with a usable predecessor | Weaker: it also excused a `valid` predecessor, and then the downgrade that followed. | Excused only if the previous route was not `valid` |
| Unsigned routes from a signer whose key is revoked | Forced. A route that is missing in the final tables is still a violation. | |
| `gate_overridden` and `router_fault` | Stricter: a loss within a cycle of a scheduled revocation is now a violation. | |
| The black-box sender offers graceful restart | Forced: otherwise gates wait for cut-off routers. But nothing was left that had a peer which cannot be asked. | `TestRolloverWaitsForACutOffRouterWhosePeerCannotBeAsked` |
| The upgrade test waits for a standby key | A race in the test: the next step compared a status from before that publication. No assertion changed. | |
| At least one lab at a time instead of two; longer `go test` timeouts | No test's own limit or workload changes. | |

The audit still exempts a loss one cycle or more after a scheduled revocation that overrode its gate or skipped an isolated router. The router
keeps such routes for 1.5 cycles, and the audit does not check that the peer was asked; only the scenario tests do. It also excuses any
outage during an emergency that has ended before the final tables.

## Replaced tests

| Test | Verdict |
|---|---|
| The standard peer's session restart | Stricter in its peer, but it had lost the change of a route during the fallback; restored as a new prefix. It no longer runs the audit. |
| `TestUnpublishedRevocationIsNotReportedAsDone` | It would have passed on an empty list, and no longer ran `key list`. Both restored. |
| The key report's two tests | Forced by the ledger. Missing data still fails the report. |
| `thisUpdate` in a burst, the format gate, both releases' data, the repeated request, rejected keys, prefix files | Stricter |
| A replica that misses a format change exits | That state cannot arise any more; the refusal of a newer record keeps its test. |
| The rollover harness reports all routers as protected | Forced; the simulation draws unprotected ones. |
| `FuzzParseEnrolmentFiles`, split | It lost "no input is both a request and a backup". Left. |
| The dashboard's three tests, as their author describes them | They follow the alarms and the ledger. |
| Scenarios default to packed signatures; the interoperability fabric is pinned to BGPsec | The pin is forced. But most scenario files now run standard BGPsec in at most one variant, and most other scenario tests not at all. Left, for the time that it would take. |

## What stricter tests found

- **An emergency that moved to the standby.** Its test passed although the successor had revoked the leaked key in a recovered, scheduled rollover,
  and the report started the hour at the repeated request. Requests now carry their age. If the first CA had already switched the router, the report still
  names the next key, and the leaked one counts as retired until the request has moved (10 s).
- **`key revoke` during a takeover** said that no CA has the key: the new CA answered before its read-back.
- **New epochs in the trust anchor's simulation.** A restored repeated revocation was dropped as a duplicate, so an older enrolment from a standby's
  directory could undo it (seed 406). A member lost its certificate when only the lost epoch had that of its next key (seed 699). Both are fixed, and
  10,000 schedules pass. The member CA's simulation has no epochs, and neither models entries that no running CA has cached.
- The member CA's simulations passed 40,000 and 20,000 new seeds. The TLS simulation fails on each of three planted bugs.
- All 38 reproduction scripts pass.

## Two decisions

| Problem | Chosen | Rejected |
|---|---|---|
| The repository refused a member's 401st TLS revocation in a year | The quota applies at `tls issue`, the repository holds twice that, and small CRLs have a reserve. Twelve members at their limit can still confine the others to 4 KiB. | Folding old entries into one cutoff for the member never refuses, but revokes its running nodes. |
| A member's revocation waited 10 to 20 s for the copies of its ROAs | One attempt of at most 2 s, from the last mirror if a read takes over 0.75 s. A new request cancels an attempt in progress. | No attempt: every revocation would drop the covered prefixes until the copies follow. |

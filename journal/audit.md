# Attributing transitions in the audit

## Problem

P2 forbids route changes that a scheduled rollover causes, but scenarios run rollovers together with
churn, crashes, partitions, forgeries and emergencies. One soak of 306 rollovers and 60 faults recorded
170,108 legitimate adverse transitions. The audit must excuse all of those and still find a single
illegitimate one, on logs that do not fit on one host.

## Options

| Option | Verdict |
|---|---|
| Excuse everything while any fault is in effect | Not built. Faults cover most of a scenario, so it would check almost nothing. |
| Replay all logs through a model of BGP | Not built. Exact, but it needs every router's table in one process and a second implementation of selection. |
| Judge root causes strictly and consequences by time window | Chosen. |

A broken gate always shows at some router as a root cause: a missing key, a lost signing key or a
session reset. Each is judged against that key's own history or that session's own faults, whatever
else is happening. Only changes that arrive in a peer's UPDATE use windows. Both passes stream each
log on its own host.

**Blind spots.** For the settle time after any session change, a transient withdrawal or downgrade that
a faulty sender makes without a root cause is excused; a lasting one is found by the comparison of
neighbours' tables, on sampled prefixes. A route that a legacy router drops late, but before the audit,
is not timed against P4. A router that omits a record is caught only if its table differs.

**Departure from the design.** P4's two cycles get an allowance of 1 s plus 0.2 µs per route on the
host, since a record is written after the timer or input that caused it.

## Can it fail?

Unit tests feed violating histories for each promise. In addition, each of these faults was compiled
into the router and run on the `small` preset with 500 prefixes:

| Fault | Violations |
|---|---|
| Verification results ignored, one forgery injected | P1: 6 |
| A re-sign runs selection | P2: 128 |
| A removed key does not invalidate its routes | P4: 5 (0 for the unmodified router in the same scenario) |
| The view is never flagged stale | P4: 1 |
| No withdrawals to legacy peers | P4: 23 |

## What went wrong

- The stale-flag fault first passed. The audit excused any view whose read began before convergence.
  It now looks only at the moment at which the flag was due.
- The invalidation fault first passed too, correctly: the revoked router re-advertised unsigned and so
  replaced every affected route. The scenario has to cut that router off from its caches.
- The lab ends a forgery by injecting a withdrawal, which the audit first counted as the rejection.
  It now looks at the state that this withdrawal removes.
- The first three soaks reported 658 to 2,496 violations each, all the listed ones of P1. The router
  had logged an earlier path's SKIs after reusing a key index; the fix was in the log's path fingerprint.
- An audit during a partition reported 224 P5 violations: a cut-off router kept selecting routes on a
  revoked key, which its fresh neighbours rightly rejected.
- A skipped router was first excused after two cycles of silence, which would have hidden a gate that
  ignores hold time and restart retention.

## Cost

Single runs on a shared 32-core AMD EPYC.

| Lab | Checks | Time | Memory |
|---|---|---|---|
| `small`, two rollovers, on 2 cores | 465,000, and 19,195 signatures | 0.8 s | |
| `storm`, one rollover, load average above 300 | 89 million, and 147,729 signatures | 14 s; 35 CPU-seconds | 270 MB RSS |

The time windows above were replaced in the next release; see [audit-attribution.md](audit-attribution.md).

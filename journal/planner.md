# Planner

**Problem.** Choose 100 of 1,105 legacy routers in under a minute, with a share that equals a running lab's.

**Rejected on paper: simulate BGP per candidate.** 420 origins on 5,368 sessions at about 0.2 ms each, for 1,105
candidates and 100 steps, is over an hour.

**Chosen: reachability on fixed edge sets.** The steps of selection before "signed over unsigned" (local preference, and
path length with `after-path-length`) do not depend on who signs, and all routers of a network agree on them. So each
direction between two networks has a fixed bit set of origins for which it ties, and the signed routes are a monotone
closure over the directions that have a session between two signing routers. A candidate is evaluated incrementally and undone.

Candidates are single routers, both ends of a session, and the cheapest provider chain from each network to each of its
ancestors; the best gain per router wins.

**Result.** `norrland`, 950,000 prefixes: 1.9 s including generation; 4.46% to 28.32% with 100 routers. The full-size lab
of v0.1.0 had measured 4.5%. A test compares both shares with running labs for exact equality, in both selection orders
and with multi-origin prefixes.

**An input that it was not tuned for.** CAIDA's published files (AS relationships of 2016-11-01, Routeviews prefix-to-AS of
2017-03-29), with one router in each of the 420 best-connected networks, have 21,890 sessions. The plan did not finish
in 60 s. Removing duplicate candidates, and re-evaluating only the 300 best groups between full searches, gave 29 CPU
seconds on a loaded machine. On `norrland` the same change gave 28.39%.

**Not tried.** Local search after the greedy pass.

## Figures (moved from the manual)

For `norrland` (seed 1), 100 routers raise the share from 4.46% to 28.4%. That plan took 2 s on one AMD EPYC core, before v0.3.0.

| Field | Who publishes an ASPA | `norrland` (seed 1) |
|---|---|---|
| `forged_stopped_share` | The networks with a signing router, as with `lab init --aspa` | 32% |
| `planned_forged_stopped_share` | The same after the plan | 44% with 100 routers |
| `max_forged_stopped_share` | Every network | 96% |

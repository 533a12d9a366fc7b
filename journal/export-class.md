# The export class across iBGP, and policy evaluation

## Problem

v0.1.0 sent a route to providers if its LOCAL_PREF was 300 or more. A BIRD iBGP peer that preferred an
upstream leaked it, and its own prefixes at 100 reached no provider. Any policy that sets local preference
would have had the same effect.

## Options

| Carrier | Verdict |
|---|---|
| A fixed community | Rejected. A border router of another vendor does not strip it, so an upstream could set it and cause a leak. |
| A private attribute | Rejected. If transitive, it has the same fault; if not, other reflectors drop it. |
| OTC (RFC 9234) | Chosen between Pathseal routers. A forged OTC only restricts a route, and most restricted routes have one anyway. |

The absence of OTC proves nothing about another vendor's route, so those are restricted unless the path is
empty or has the operator's `customer_community`. A reflector must pass that verdict to Pathseal clients
without changing what other clients do. It uses OTC with the local ASN, which no loop-free route can
have, and only towards Pathseal peers.

A v0.1.0 peer is recognised by its capabilities. LOCAL_PREF is read as its class, and clamped towards it.

## What failed

- **The first version leaked during the rolling upgrade.** The class was derived from the session's
  implementation. When a v0.1.0 peer restarted as the new version, its retained routes were imported again,
  had no OTC, and went to a provider for 3 s. The final tables were right; only BIRD's route log showed it.
  The implementation is now stored with each received route.
- **Reflection upgraded a legacy router's own prefix to `valid`,** because an empty path on a BGPsec
  session counts as a signed origin. The audit passed it. A large community now marks such a route.
- `require_bgpsec` first closed the session just after it was established, so the peer saw it flap. It now refuses the OPEN.

## Evaluation

Conditions see the route as it was before the first rule. Matching can then run once per attribute set and
give a 64-bit set of rules, which leaves only prefix lists and origin states for each prefix. The price is
that a rule cannot match a community that an earlier rule added, and the limit of 64 rules.

Each prefix list entry inherits the lengths of its covering entries, so one longest-prefix match decides.

The transit example on 950,000 routes took 1.9, 1.6, 1.4 and 1.5 CPU seconds, against BIRD's 5.2, 5.5, 5.5
and 6.3, with identical routes and attributes at four peers. On a loaded machine, a reload that re-imports that
table took 0.3-0.4 s with `as_path_contains`, 0.6-0.8 s with `as_path`, and 2.9-3.2 s with a prefix list of
950,000 entries. `peer received` takes 11-13 s for the whole table and 0.1 s within a covering prefix.
Decoding its JSON in parallel gained nothing and was not kept.

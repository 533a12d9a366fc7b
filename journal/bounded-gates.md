# Bounded gates and emergency deadlines

## Problem

On 0.1.0, with real processes:

| Test | Result on 0.1.0 |
|---|---|
| `TestRouterOfAnotherMemberDoesNotDelayAnEmergency` | With 20 s cycles, `--all-keys` revokes after 42 s beside a `standard_rtr` router, and 40 s beside a stopped one. |
| `TestRouterWithoutViewDoesNotHoldTheStageGate` | The rollover is still held after 20 cycles. |
| `TestScheduledDrainWaitsWhileAllRoutersAreSilent` | The rollover finishes without a single report. |
| `TestStatusExplainsAGateThatACutOffRouterHolds` | The holdout has no cause, next step or end. |

## Decisions

- **Stage and purge end after two cycles**, without evidence, because a view that lacks the change is then stale.
  The override at 144 cycles remains only for the drain.
- **A plain timer of three cycles is unsafe for the drain.** A new wave or a new leader empties the answers, so a
  router with routes briefly looks like one that has not answered; the simulation fails at seed 11. The timeout
  therefore also needs two cycles in which most routers answered and none reported a route. A gate whose last
  route was reported at 1.5 cycles thus opens at 3.5, later than the design's three.
- **A wave that is zero but not quiescent does not restart that time.** Otherwise a peer that keeps naming the
  key could hold the gate without any usable route.
- **An emergency's progress** is a lower route count, or more routers answering. "A new minimum" was rejected:
  the total rises while the first answers arrive. A lying router gains at most the 0.5 cycle.
- **An emergency polls four times per stall timeout.** The old long-poll of up to a sixth of a cycle was longer
  than that timeout with short cycles, and the first `--wait` line had no holdout to name.
- **A second emergency inherits the first one's stage deadline**, or repeating the command would postpone the revocation.
- **`done` still waits up to two cycles for a silent router**, whose view may be fresh. `--wait` prints the
  revocation when it happens.

## Measurement

Preset `small`, 10-minute cycles, another member's router killed, `rollover start r1 --emergency --all-keys --wait`,
one run: 60 s in `stage`, 60 s in `drain`, and the line `revoked key` at 120.4 s.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Emergency

An emergency has the same phases with deadlines, and may cost routes until they are re-signed. It starts
at once, whatever is in progress, and revokes every earlier key of the router. Keys that the router
held under a former name are revoked without a drain, and those retired in the last two cycles count as stolen. The
runbook says which command to use.

| Phase | Deadline |
|---|---|
| `stage` | None is needed for a staged standby. A new key (`--all-keys`) is staged for at most 0.1 cycle. A second emergency does not extend that. |
| `switch` | A router whose calls fail at once is retried for 5 s. One that answers has 0.1 cycle to switch, and so has one whose calls time out, from the first timeout ([why](bugs/emergency-abandons-slow-signer.md)). The keys are then revoked, and the router gets a key when it returns. |
| `drain` | No progress for 0.1 cycle and for the holdouts' longest BGP hold time (`silence_timeout` if that is unknown); at most 0.5 cycle from the start of `switch`. A late switch can shorten that to 0.4; see below. Progress is fewer routes or holdouts left, more routers answering, queued output that is sent, or a holdout that retains routes for a restarting peer. |
| `purge` | Two cycles. Routers that cannot report are not waited for. |

Given a running CA and a repository quorum, the key is revoked within 0.6 cycle, and every view is current
or stale two cycles later: 26 minutes. A publication of the new key that takes over 0.1 cycle can exceed that limit:

| `switch` starts, in cycles after the emergency's start | The drain ends at the latest |
|---|---|
| Up to 0.1 | 0.5 cycle later |
| 0.1 to 0.2 | 0.6 cycle after the emergency's start |
| More than 0.2 | 0.5 cycle later |

Once an emergency's probe reaches a router, re-signs through that
network go before all others. Without push, the probe can take 0.1 cycle. While many keys roll, caches and routers
batch probes, answers and reports for up to 0.5 s at each step. Those of emergencies on up to 16 keys at a time do not wait for that, for a
burst of 32 messages and then four a second.

An emergency with an `order` is part of a federation-wide one. It discards the standby and stages as above, but its `switch` and `drain` end only at
`order_deadline`, and its probes are batched. If the router does not answer, the key drains without a switch. In an island of unknown extent the drain lasts at least 0.1 cycle.

`--quarantine` revokes all of a router's keys at once and delivers none until the next `rollover start`.
Only a command that began after the quarantine lifts it; an earlier one that is repeated fails with status 412.
`pathseal key revoke SKI` revokes one key without draining; if it was active, the router then gets the standby.
Whenever a router holds a revoked key, the CA also tells it to stop signing, in case its view is old.
While it cannot, the status has `revoked_signing_ski` and the CA raises the critical alarm `revoked_key_in_use`.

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

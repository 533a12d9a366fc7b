# Gate evidence: drain answers and silence

## Problem

In v0.1.0 four things held a gate without protecting any route. Each has a test on real processes in
`scenarios/held_gate_test.go`, with 3 s cycles, that times out after 20 cycles on v0.1.0:

| Test | Holdout on v0.1.0 | Cause |
|---|---|---|
| One UPDATE with junk signatures names the old key | "1 routes depend on the old key" | Invalid routes were counted. |
| A peer that was never sent the key stops reading | "has not answered the probe" | One pair of barriers over all sessions served every probe. |
| A dead router, and an election every 1.5 cycles | "has not reported" | Each leader counted silence from its own start. |
| A router whose cache has the wrong TAL | "view is at epoch 0 serial 0" | The stage gate had no deadline. |

## Barriers

A router now counts usable routes only. Each session has one input and one output barrier, which runs in
the background and records the round in which it started. A key is drained when its count has been zero,
with no store, since a round that the input barriers of all sessions and the output barriers of those that
were sent the key have passed.

- A goroutine per key and session was rejected: 595 keys and 500 peers make 300,000 barriers per wave.
- v0.1.0 ran the input barrier and then the output barrier. They can overlap: a route that the input
  barrier brings in raises the store count, which discards both.
- Blocking barriers also froze the counts of other keys. An emergency now revokes when its total stops
  falling for 0.1 cycle, so changed counts are reported every second or 0.025 cycle, not with the heartbeat.

Route reflectors need nothing special. The proof is local to each router's sessions, and a reflector is
one more router that holds and forwards the key.

## Silence across elections

| Option | Assessment |
|---|---|
| Put last-report times in the Raft log | Soft state in the log, written for as long as a router is down. |
| Send every report to all replicas | Five times the traffic, and a restarted replica knows nothing. |
| Caches repeat reports with their age | Built, because v0.1.0 dated a repeated report to the election. It does not help when the cache is down too. |
| Each CA returns the silences of its last response (chosen) | No new state at the repository, and a false claim affects only that CA's own gates. |

Time without a leader does not count, and a CA discards its list after a cycle without a response. A
router that returned just before an election can be skipped for one more report interval, as if it had
returned that much later.

## Causes

The last report of a cut-off router holds no answer to a new wave, which v0.1.0 described as "has not
answered the probe". After three missed heartbeats the cause is now the silence, with the time at which
the router will be skipped.

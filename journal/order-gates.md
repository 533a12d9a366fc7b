# The gates of an order

## Problem

An [order](federation-emergency.md) was an emergency with exceptions. Model testers found six ways in which it lost routes long before its deadline, or kept a dead router's key.
Each came from a shortcut that it had inherited: a stage of 0.1 cycle, the immediate revocation of an external router's next key, or the retirement of every key at an aborted switch.

## Options

They were weighed on paper.

| Option | Verdict |
|---|---|
| One more exception for each find | A stage of 1.1 cycles would pass the scripts, but a cut-off router would still lose routes with hours of the deadline left. |
| A scheduled rollover that the repository cuts off at the deadline | A held stage would reach the signing stop, and a dead router's key would stay valid until the deadline. |
| **A scheduled rollover whose keys have a deadline** | Chosen. |

## Rules

- The order lists the keys that it covers, and retires no other. If the active key is newer, it only drains.
- The deadline belongs to those keys. It therefore also bounds a recovery rollover that replaces one, and an earlier scheduled drain.
- The stage is the scheduled one. It ends 0.8 cycle before the deadline, because the signing stop would make the routes unsigned 0.3 cycle later.
  A margin of 0.1 cycle failed in a lab with a cycle of 3 s: expiries have whole seconds.
- The drain is stricter than a scheduled one, which may skip a silent router because its routes stay in use as retired ones. An order's revocation ends those, so it skips only exempt routers.
- If the router does not answer, its keys drain without a switch. If it was offered no key there are no re-signs, so routers that cannot report get 0.1 cycle.
  A signer that itself cannot report keeps its key until it answers or the deadline comes.

## Cost

An island of Pathseal routers that all report takes as long as before. One with another vendor's router or a standard cache took 0.2 cycle, and now takes four, or until the deadline.
A cut-off router holds its island until shortly before the deadline, unless it is exempt. The stolen keys are valid for that long; an emergency or `key revoke` still overtakes the order.
The default deadline stays at three cycles, so that the purge fits into the hour. It leaves routers that cannot report two cycles to fetch the key and one to re-sign.

## Test

`TestOrderKeepsTheRoutesOfAScheduledRollover` runs the machine, the aggregator and the ledger under the faults of the other model tests, with foreign routers, outages of the repository,
lost responses and late deliveries. It checks each switch against every view, and each revocation against every route and the order's time.

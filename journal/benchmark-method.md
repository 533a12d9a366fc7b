# What the storm and ingest benchmarks measure

## Delay of ordinary updates

| Option | Judgement |
|---|---|
| Timestamps in the routers' transition logs | The system would time itself, and its last output queue would be left out. |
| A sequence number in a community, injected by a BGP speaker | The updates would be unsigned and would skip the cryptography that they compete with. |
| Signed originations, seen by a BGP customer of each edge router (chosen) | The version has to travel in the prepend count. |

The prepend count steps by 37 modulo 101. A count that only fell would always win on first arrival and
flatter the result. A version is matched to the oldest outstanding update, so a wrap overstates a delay.

The first version originated each prefix on one router of its network. Some updates never left that network,
because an origination's prepends do not cross iBGP. The check that every update reaches every edge found it.

The churn is not free. Its CPU time is inside `cpu_seconds`, and a path that changes and changes back can be
counted as a re-sign. Both matter for small tables: at 5,000 prefixes with `crypto/ecdsa`, the routers
made 1,367,318 verifications for 624,888 re-signed segments.

## CPU time of the storm

The end of the storm is known only afterwards, and the rollover continues with revocation and purge. The
benchmark samples each router's process CPU clock every 10 ms and interpolates at both ends.

## The `crypto/ecdsa` reference

A slow reference loosens the targets. On a loaded machine it ranged from 80 to 109 µs a verification even
as the fastest of eight short runs, which is what the benchmarks use. Ratios from a loaded machine mean little.

## Bytes per route

The figure is the whole RSS divided by the routes, for BIRD too. The JSON also has the idle RSS.

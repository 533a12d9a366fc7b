# Running 2,000 daemons as one lab

The lab must run `norrland` (1,994 processes, 5,368 BGP sessions) on a machine with 32,768 process IDs,
which threads also use, and 20,000 descriptors a process. It must also run dozens of small labs at once.
All figures are single runs on a shared 32-core machine with a load average of 250 to 750, so wall times
are upper bounds.

## Addresses

| Option | Problem |
|---|---|
| Probe for free ports at `lab init` | Two labs that are created before either starts can get the same ports. |
| A registry or cursor file | It needs state shared between users, and one `norrland` takes 13,000 of 14,384 ports. |
| A random address in 127.0.0.0/8 for each lab (chosen) | Linux only. Connections must bind their source address, because routers match peers by it. |

The first two were rejected by reasoning and not built. Labs with named hosts listen on 0.0.0.0, where
only a random first port and a probe separate them.

## Supervisors

The plan was one supervisor for each host. `norrland` on one host turned out to hold 24,550 descriptors
for proxies and status connections. A supervisor now runs at most 256 nodes, through the mechanism that
already separated hosts. The largest of the eight holds 5,693 descriptors and 167 MB.

`os/exec` costs a thread and a descriptor for each child, so the supervisor uses `ForkExec` and one reaper.
With `GOMAXPROCS=2` the daemons have 16,236 threads in total. Two such labs do not fit on one machine.
Routers run at niceness 15 in large labs; its separate effect was not measured.

Nodes get `SIGKILL` when their supervisor dies, and a supervisor stops when the pipe from `lab up` or `demo`
closes before convergence. No signal handler has to run for a lab to end.

## Host loss

A wrong guess: recording downtime when a supervisor starts and stops would be enough. Killing one host's
supervisor gave eight false P2 violations, because nothing recorded why its sessions ended. Treating the gap
as downtime of the whole lab would have excused the surviving hosts too. A supervisor now replaces a
heartbeat file every second, and its successor records a crash of only its own nodes from that time.

## Proxies

A proxy holds data during a partition and resets nothing. A connection attempt that its client abandons
meanwhile is dropped, because delivering its OPEN afterwards is something no real network does. A proxy
acknowledges bytes before the peer has them, so TCP state proves nothing about delivery in a lab.

## Measurements and the memory model

| `norrland` on one host | 3,000 prefixes | 95,000 prefixes |
|---|---|---|
| `lab up` | 38 s | 108 s |
| CPU time until convergence | 327 s | 929 s |
| Private memory: legacy router, signing router | 5.9 MB, 15.3 MB | 11.4 MB, 37.3 MB |
| Private memory: CA, cache, replica | 7.5 MB, 20 MB, 43 MB | 7.6 MB, 20 MB, 43 MB |
| Sum of RSS | 49.9 GB | 67.7 GB |
| Rollover of the worst key | 5.1 s (scheduled) | 23.8 s (emergency) |
| Audit | 22 s | 52 s |

The idle lab used 0.55 cores. At 95,000 prefixes, 4.4% of the best routes were signed and private memory
was 39 GB. The sum of RSS counts about 14 MB of shared executable for each process, so the estimate models
private memory. `storm` at 300,000 prefixes had 229 MB of RSS for each router, which gives the cost of a signed
prefix. The [runs at full size](federation-runs.md) recalibrated the model. It is not calibrated with ROAs.

## Presets

Graphs are drawn in tiers and rejected until most routes have a typical length. Selecting on length alone
gave trees, so a sixth of the networks must be multihomed. With that and two islands, 100,000 draws often
found no 12-network graph with mostly four to six hops, so `small` counts the receiver as one of the networks.

# The interoperability suite

## Choices

- **One fabric for all programs**, instead of one per program. A router behind StayRTR makes each gate
  wait two cycles, so one round of concurrent rollovers pays that wait once. `lab init` generates keys and
  configurations; the test starts the processes itself, because `lab up` would wait for the two
  nodes that BIRD and FRR replace.
- **A network namespace around the whole suite.** StayRTR, rpki-client and FORT default to Internet
  addresses. Each is given explicit local ones, and the namespace makes a mistake harmless. It also allows
  fixed ports and addresses outside 127.0.0.0/8.
- **Comparisons at one position.** A run of rpki-client counts only if the cache reads the same
  repository position before and after it. A difference then fails at once; it is not retried.
- **UPDATEs are counted in the packet capture.** The first version asked `birdc` and `vtysh`. An
  unpacked `vtysh` fails PAM authentication, so it is not used, and FRR's own table is not inspected. In a
  chain every received route is passed on, so the next Pathseal router shows what each speaker accepted.
  A final withdrawal proves that the capture filter can match.

## Found

- BIRD treats an IPv6 route with an IPv4-mapped next hop as withdrawn. That was Pathseal's default on an
  IPv4 session. The default is now a global IPv6 address of the session's interface, if it has one.
- rpki-client, FORT, StayRTR, rtrclient and tshark accepted the first version that they were given.
- tshark 4.0 reads the body of an extension message as ORF entries, and refuses any message above 4,096
  bytes. Frames with an extension message are left out of its check, which now also requires that BIRD and FRR get none.

## Speed beside BIRD, as the manual gave it until v0.3.0 and shortly after

```sh
make build && go test -tags interop -run '^$' -bench . -benchtime 1x ./interop
```

The table has 950,000 prefixes in random order, a fifth of them IPv6. These are the ranges of three runs in
turn, each on a new seed, on a 32-core AMD EPYC that other work kept fully loaded. They are from v0.2.0.

| Measure | Pathseal | BIRD 2.0.12 |
|---|---|---|
| Install a provider's table in the kernel | 10.7-11.7 s | 15.8-16.3 s |
| Move it to a second provider when the link loses its carrier | 0.15-0.16 s | 15.4-16.6 s |
| Move it back | 8.1-9.5 s | 16.3-29.9 s |
| CPU time for the transit example with four peers | 1.4-1.6 s | 5.5-6.3 s |

A kernel time ends when lookups of about 3,800 sampled prefixes give the new link, and includes those
lookups; all routes are checked afterwards. The failover needs the backup gateways,
which were in the kernel 7.3-10.8 s after the second table was sent. Without them it takes about as long as the move back.
In this release, a route that another program deletes from the full table is back after 1.7-2.2 s, and the move back takes 4.4-5.0 s.

### Single updates

`-bench SingleUpdates` changes one unsigned route of that table at a time, and the router passes it to one customer. On a loaded machine that took
194, 168 and 163 µs of CPU time, 214, 178 and 163 µs with a transition log, and 130, 113 and 109 µs in BIRD. The target of BIRD's time is **missed**.

### Listings and AS-path rules

```sh
go test -tags interop -run '^$' -bench 'RouteListing|ASPathRules' -benchtime 1x ./interop
```

Each cell lists three runs from before v0.3.0, on a table of the same size. Pathseal and BIRD alternated, with a new seed for each pair. The
machine was shared, at a load of 16 to 31 on its 32 cores, so compare the CPU times as well as the elapsed times.

| Listing of one peer's routes | Elapsed, s | CPU of daemon and client, s | Client's memory, MB |
|---|---|---|---|
| `pathseal peer received` | 1.46, 1.54, 1.39 | 2.46, 2.45, 2.12 | 23 |
| `pathseal peer received --json` | 1.19, 1.33, 1.18 | 1.73, 1.84, 1.63 | 22-23 |
| BIRD `show route protocol NAME all` | 3.82, 3.55, 3.15 | 5.17, 4.66, 4.78 | 2 |
| BIRD without `all`, which omits paths and communities | 1.88, 2.25, 1.84 | 2.56, 2.69, 2.43 | 2 |

The client writes to a pipe whose reader counts the routes. Pathseal's times include the TLS handshake and sorting by prefix.

| Sixty AS-path rules | Pathseal | BIRD 2.0.12 |
|---|---|---|
| Import from a provider: elapsed, s | 0.64, 0.75, 0.62 | 3.85, 4.96, 3.49 |
| The same: the daemon's CPU, s | 0.85, 0.82, 0.80 | 3.82, 4.94, 3.48 |
| Export to four customers under sixty other rules: the daemon's CPU, s | 1.46, 1.45, 1.38 | 27.8, 30.9, 29.0 |

The table has about 190,000 distinct paths. The rules are `as_path` expressions of four forms and the equivalent BIRD
path masks. The times include all work of receiving or sending the table, and the customers must get the same prefixes from both routers.

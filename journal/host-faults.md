# Clocks, hosts and reload results

Each fault had a script that failed on v0.3.0, and is now a regression test in `knownissues/scripts`.

| Fault | Choice | Rejected, or wrong at first |
|---|---|---|
| One replica's clock stopped CAs and falsified durations | Replicas sample each other's clocks, and use the median when their own is over 5 s from it. They put it in `Date`, so CAs of v0.3.0 gain too. | A median at each client would leave the ledger's times wrong. Always setting `Date` made it as old as a long-poll. |
| `systemctl reload` hid a refusal | `config apply` sends SIGHUP and reads a result file. | The API needs an operator's credentials on the host. |
| A silent name server or address | One function staggers attempts by 250 ms, for both. | Longer timeouts in each caller |
| RTR sessions used all descriptors | Each listener reserves a share of one budget. | Sharing the API's eviction would let a flood of handshakes end routers' sessions. |
| A write replaced a symbolic link | The target is replaced. Root refuses another user's link into a third owner's directory. | Following every link would let that user overwrite any file. |
| One AdminDown | Four, 30 ms apart | A whole detection time would reach into the next process's session. |
| A duplicate address became a next hop | Tentative and failed addresses are not the router's. | The script also expected a kernel route through that address, which Linux refuses ("Gateway can not be a local address"). It now expects the route to be selected. |
| All units shared a user | One user for each role. A host that already has a role's file keeps the shared user until its operator moves the files. | Changing owners under running daemons. The units have not run under systemd. |

**Issue 35 stays open.** Refusing timers that exceed two cycles would refuse the labs' own: a cycle of 3 s has a hold time and a restart time of 6 s each.

**Faster rollovers broke two tests that sample.** A drain now takes about 0.2 s and a purge less, so rpki-client saw no state in the middle, and a poll missed the purge.
The first test now pauses two routers until it has compared such a state, and the second reads the finished rollover.

## Cost of the redesigns

`bench storm --seed 271` on a 32-core AMD EPYC whose host was busy, alternating v0.3.0 and cfa291a8. Every audit passed.

| | v0.3.0 | cfa291a8 |
|---|---|---|
| Re-sign time, s | 0.95, 1.41, 1.19 | 1.30, 1.10, 1.13 |
| CPU time, s | 21.3, 25.4, 23.7 | 24.4, 23.6, 23.8 |
| Cores for ordinary updates | 10.0, 11.7, 10.9 | 10.7, 10.8, 10.9 |
| RSS, GB | 4.65, 4.65, 4.64 | 4.70, 4.85, 4.90 |

Only the rise of the RSS exceeds the noise. [router-memory](router-memory.md) has what was found.

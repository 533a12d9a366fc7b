# Checks after the bug fixes

All ran on one 32-core machine, each on its own cores. The soaks and the two-core runs used its disk, and the others a tmpfs.
The product code is final at 2bdbb0d.

| Check | Commit | Result |
|---|---|---|
| `make test` on two cores | b2172c2 | Passed in 102 minutes. The takeover scenario alone uses about 90% of both. |
| The tests of each package that changed since, on two cores | 2bdbb0d | Passed |
| `make mutants`, `make race` | b2172c2 | Passed |
| `make blackbox` on eight cores | b2172c2 | **Two failures**; see below |
| The soak of the manual, three labs on six cores | 7b6e56a | **Six late emergencies** in 10,088 rollovers; see below |
| The same seed on 11 cores | 6d662bb, which differs from 2bdbb0d in one function of `key report` | No violation in 10,086 rollovers |
| Rolling upgrades from 837ecc6 and 8d20c4c, and the stored files and CA backups of those and 4906545, by a model tester's script | b2172c2, 2bdbb0d | Nothing was lost in or after an upgrade. The second run reported 20 withdrawn routes while its fabric still ran 4906545. |

## The soak

The six emergencies revoked after 3.8 to 4.4 s, all in the second half of the run, when the cores were 88 to 97% busy. In the two that were
traced, the CA requested the revocation 1.3 and 2.5 s after the start, and its publication took about 2.5 s. A probe saw no `fsync` above 0.25 s.

## The black-box tests

- `retained_origins_outlive_anchor_disk_and_key` sent a command 27 ms after restarting the trust anchor, which did not listen yet. It now waits for the listener.
- `TestRound/bgpsec` with seed 4270216713 had two emergencies beyond 0.6 cycle, beside seven other labs on eight cores, and again alone on two.
  Their new keys took 1 to 2 s to publish, after which [bug 60's fix](bugs/late-emergency-switch-shortens-drain.md) grants the whole drain. The limit is unchanged, and
  `TestRound` no longer overlaps the fault cases. On 17 cores that seed met the limit.
- That third run failed otherwise, under "no session is reset". A router's view was stale for 0.15 s, so it restarted the session of the peer that sends
  forgeries, as the manual allows. The checker accepts that only if one of its samples shows the fallback, which lasted 20 ms. The check is
  unchanged and can fail again in this way: it reads no logs, so any replacement would be weaker.

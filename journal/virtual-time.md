# The federation on virtual time

## Problem

The tests waited in real time, with cycles of 3 s. They never ran the default timers or a 30-day schedule, a failure did not repeat, and
1,345 random faults had found two of 136 bugs. A prototype had run 46 nodes in one `testing/synctest` bubble, with hard-wired substitutions.

## What is injected, and how

| Option | Cost | Outcome |
|---|---|---|
| A clock, network and disk in every constructor | About 200 calls of `time.Now`, `Since` and `Until` in the daemons, plus those inside `crypto/tls`, `crypto/x509` and `context` | Not built: it changes most files, and still cannot pause or kill a node |
| One process-wide `host.Host` that `main` installs | 29 files; one interface call per socket transfer | Chosen for TCP, the boot clock, the boot ID, netlink and `fsync`. `forbidigo` keeps it true. |
| Insertions into the runtime, in the simulator's build only | 20 insertions and about 100 new lines; a new Go release may move an anchor | Chosen for what belongs to the runtime |

`bench ingest --prefixes 100000`, before and after the injection, alternately on a busy machine, in routes per CPU second:
signed 51,710, 39,379 and 44,950 against 45,457, 41,740 and 52,824; unsigned 1.42, 1.25 and 1.49 million against 1.25, 1.22 and 1.43.
Since the unsigned figure was lower in each pair, four more pairs ran with 400,000 prefixes in the other order: 1.53, 1.52, 1.72 and 1.76 million
against 1.70, 1.54, 1.60 and 1.65. No cost shows within that noise.

`testing/synctest` alone lacks four things:

- **Processes.** Cancelling a context is an orderly stop, not a crash. With the insertions, goroutines and timers belong to a process, and the
  scheduler holds back the wake-ups of a frozen one. That gives SIGSTOP and SIGKILL at any blocking point, and tells the host who calls.
- **A wall clock per machine,** beside a monotonic one.
- **Waits for a mutex.** They stop virtual time, so a contended lock that is held across a flush or a request would hang the run.
- **Determinism.** One processor, no preemption, garbage collection only while all goroutines are blocked, and seeded `select`, map and timer
  orders. Two runs of a scenario write the same log; [one exception under load](#the-scavenger-changed-the-schedule) is fixed. Reduction and a fixed set of seeds depend on that.

So the wall clock is not injected from `main`, as had been planned.

## The scavenger changed the schedule

`TestScenarioDeterminesTheLog` failed twice on loaded cores; one pair of logs diverged 0.3 virtual seconds after a collection. The scheduler reads
the global run queue, which holds the callers of `runtime.Gosched` (the replicas' multiplexer is one), at every 61st switch. It counts the switches to the scavenger,
which the `sysmon` thread wakes on real time after each collection. The simulator now reads that queue only when the local one is empty.

| Disturbance of seed 2 at dfa64600 | Divergent logs before | After |
|---|---|---|
| `sysmon` alone stopped with `ptrace` from virtual second 12 until 13.2, 13.3 or 17 | 4 of 6 | 0 of 6 |
| The same for 0.2 to 1.5 s at random | 1 of 8 | 0 of 8 |
| The same for 3 to 5 s at random | 0 of 7 | 0 of 6 |

The divergent log has the timestamp of the original failure, to the nanosecond. At e2cd05b7 nothing diverged in 27 runs with SIGSTOP, with `sysmon` at idle priority or with shorter stops of it.

A collection empties each `sync.Pool`, and a refill can draw map seeds. Its trigger was the heap's size, which differed by 10 to 80 kB between runs, against
a growth of about 3 MB between two checks. No failure was traced to that. The trigger is now the sum of the requested sizes, which differed by at most 1 kB in four intervals of
five, and by 66 kB in one, for an unknown reason. So a scenario that comes that close to the threshold can still have two logs.
After one more untraced failure, only every 16th check collects at that threshold, which should make that 16 times rarer. Keeping the pools through collections did not help:
with the threshold varied on purpose, two of three pairs of logs still differed.

## Collections no longer change the schedule

The test was a second simulator that collects after 7 MB, against the usual one, on seeds 2 to 7. A trace of every draw found the last cause.

| Change, on top of the previous ones | Equal logs |
|---|---|
| A map's seed and its iteration's offset are a hash of the seed and the virtual time, so the refill of a pool or weak cache draws nothing | 0 of 6 |
| A context cancels its children in order of creation, and an HTTP server closes its connections by address. Both iterated over maps with pointer keys, whose order follows the heap. | 1 of 4 |
| A timer draws its rank when it is set. It drew one whenever it entered the heap, which depends on when stopped timers are removed. | 6 of 6 |

Code that iterates over a map with more than eight pointer keys, and acts in that order, can still make two runs differ.

## Speed

An idle federation of 24 nodes costs about 0.5 s of CPU per virtual minute, spread over Raft's heartbeats, lease renewals and polls. That is per second, not
per cycle, so 85% of the `promised` seeds use a cycle of 30 s and take 5 to 15 s. At this rate 60 days take ten hours or more.

| Way to run 60 days | Result |
|---|---|
| Round every timer up to a multiple of 20 s between faults | 0.13 s per minute, so three hours. TLS handshakes took 22% of that. Removed. |
| The same with 4 minutes and a cycle of an hour | A day did not finish in 100 s, and CAs lost their leases |
| Pause every node between faults | 21 minutes on a saturated machine. Chosen: the clocks, schedules and expiries are real, but the nodes run for an estimated 1 to 2% of the time. |

The run had 42 faults and no finding, on v0.3.0's CAs. Each of three routers changed its key at least twice, seven times in all.

A run on the redesigned CAs had 38 faults, seven revoked keys and no finding, and took 23 minutes on a shared core.

## Power

Measured on v0.3.0 with the injection points. The generator has no sequence of a known issue. Its themes (isolation, outages of replicas, a return to a backup)
and three rules were written with the list of known issues at hand, after 45 seeds of independent faults had found none of them.

About 230 `unrestricted` seeds then found six known issues:

| Issue | Rule | Basis of the attribution |
|---|---|---|
| 444 | `key_replaced_unasked` | Reduced from 16 steps to the issue's three |
| 283 | `revoked_key_valid` | Reduced to six steps |
| 12 | `repository_unavailable` | Three steps as generated |
| 11 | `revoked_key_valid` | The steps, not reduced |
| 355 | `revoked_signer_used` | The finding, not reduced |
| 363 | `not_converged` | The alarm `ca_not_certified`, not reduced |

Most other known issues need another vendor's router, a standard cache, v0.2.0 or a reload, which the simulator lacks. Issues 42, 72, 259 and 404 need a peer that
delays UPDATEs while its session stays up; throttling did not produce them.

`go test ./mutants -run SimulatorFinds -seeds 25` ran `promised` seeds on the 12 distinct mutants of P2 to P5, and found nine, at seeds 1, 1, 1, 2, 3, 3, 6, 17 and 17.
One of the nine failed the lab's start, and the last two share an edit. It missed the absent drain gate, a key that is listed as revoked too early,
and reads without confirmation. These mutants are bugs that the audit must see, not variants of the known issues.

On the redesigned code, new seeds found that `key revoke` reached routers before the CA's event of its request, which failed the audit. Real labs had hidden that
inside their allowance for clock skew. The audit now dates a revocation from the request. The scenarios of 11, 283, 355, 363 and 444 pass there, and are saved as tests.
Another seed found that a new CA waits for its calls to an unreachable router before it runs an emergency; that is a known issue.

## One model for the three invariants

The first model required every acknowledged write, so it could not tell a bug from the loss of every holder, and a scenario had at most one disaster.
The profile `restores` draws 8 to 15 commands, reloads, takeovers, outages, restores of any earlier backup, recoveries and rollbacks.
Its model keeps a set of writes for each disk. A backup copies the set, and two nodes that have both run for 14 s without a fault must have exchanged theirs.
It reads no disk, so a holder that fails to store or push is a finding.

| Invariant | Check, four times a cycle |
|---|---|
| No start, takeover or restore undoes a decision | The active CA shows the last write of each freeze, quarantine, ROA, ASPA, router's enrolment, TLS revocation, additional ASN, CA key and membership |
| A node that has seen a revocation never accepts the key | A router holds no key whose record one of its caches has passed on, until its own disk is replaced |
| A recovery loses only what no holder has | A write on any holder's disk returns to the repository's set, and is then checked as above |

Every fourth seed has hosted CAs. It leaves out `freeze`, routers and ASPAs in a file, which the tests in `internal/authority/memberlog` cover. It accepts either value after a failed command, and
if two recoveries have each lost a change of one subject. Caches are judged only through their routers.

137 seeds ran on the unmodified build and 285 on mutants. They found one bug,
[a repeated quarantine](bugs/takeover-after-recovery-repeats-lifted-quarantine.md), and five mistakes of the model.
One of those hid a real limit: if only a router still has a scheduled revocation, it takes that key's routes unsigned until the next rollover, and the signer has no alarm.
The second invariant's rule applied to nothing until a mutant survived a scenario that was written for it: the router's status omits its caches. Only the last 60 seeds had that rule,
and the fixed seeds now require that it applies.

## Known issues as mutants

`go test -timeout 0 -v ./mutants -run 'KnownIssues/^456:' -seed 456001 -seeds 456200` runs one. A seed counts if the mutant shows the issue's symptom and the
unmodified build has no finding. Seeds that lack a command which the mutant needs count as misses without a run. Each search began at 1,000 times the issue's number, plus one.

| Issue | Mutant | Seeds until found (run) |
|---|---|---|
| 420 | Any CA key rollover discards an additional ASN; the issue also needed a standby and a change of prefixes | 4 (4) |
| 438 | Neither a command in the standby's directory nor the standby commits a request | 29 (25) |
| 456 | After a recovery, a CA that becomes active adds the ROAs of its file | 72 (36) |
| 335 | After a recovery, it withdraws those that its file lacks; the issue also needed the ROA to be restored and added again | 107 (42) |
| 12 | A revocation needs a leader | 67 (24) of `unrestricted` |
| 11 | A router ignores its records | Missed in four seeds that were selected for their restores. A scenario of three steps shows it. |
| 283 | Caches keep nothing on disk | Missed in 25, and in three more that were selected for their restores |
| 50 | `certify` reads only its directory | Missed in 108 (28) |
| 363 | Only trust anchors hold the federation's log | Seed 6 lost a member's revocation, which is not the issue's symptom. Not continued. |
| 444 | Certificates come only from the publication point | Missed in 42 (16) |

With the six that were found in v0.3.0 itself, which include 12, that makes ten. The first four mutants are easier to trigger than their issues were.
A first generator drew from all commands at once and restored each node independently. It found 335 and 420 at its seeds 1 and 3, and missed 438, 456, 11 and 283 in 17 to 24 each.
The present one limits a scenario to one or two subjects, and sometimes restores all but a few nodes together. The redesign's redundancy is why mutants of one holder are hard to find:
the others must all lose the write too.

## Lab tests on virtual time

On two cores one real lab runs at a time, and most of its time is waiting. So the supervisor got a replaceable launcher, the proxies use package `host`,
and the whole `testing.M` runs in the bubble, because `synctest.Test` allows no subtests. A test opts in with one call, and is otherwise unchanged.

A lab costs 2 to 3 CPU seconds to start and about 0.15 for each virtual second, on a saturated machine. The profile is flat: RSA key generation is 11%
and TLS handshakes 7%. So only tests of 5 s or more were moved, and only those that passed with seeds 1, 2 and 3: 45 tests and 20 of the 21 scenario files.
The files other than `revocation-during-resign` wait 2,600 s in all their variants, and take about 630 CPU seconds instead.
`path-rollovers`, `forgeries` and `replay` also keep their variant with mixed formats on real processes.

Three tests that pass on real processes saw routers without routes on virtual time. Two were a fault of the virtual lab: each process had a boot ID of its own, so every restart
was a reboot, after which peers rightly drop the retained routes. With one boot ID both passed three seeds. In the third, `TestChainOfCutOffRoutersKeepsRoutesAndRejectsForgeries`,
a router once had only invalid routes under a fresh view. That was not traced, and 35 seeds on a later commit passed. All three stay on real processes.

The tests with a mock standard peer got no routes, because a virtual connection came from the listener's address, and not from 127.0.0.1 as on Linux.
[Most other tests](test-time.md) have since moved too.

## What failed

- The first model required a replaced key to leave every view within a cycle. A retired key may stay for 1.5.
- The audit knows nothing of revocations by the federation, so such scenarios have only the model as a judge.

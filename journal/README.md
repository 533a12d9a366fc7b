# Journal

One entry per design decision: the problem, the options, the numbers and what failed. Entries describe the code as it was then, and
their figures are from that time. The [manual](../README.md#manual) describes the present. Reviews were made by models.

Each `bugs/*.md` covers one bug: how it showed, its cause, its fix or the attempts, its test and the cost.
The [known issues](../knownissues/README.md) list the open ones. A duplicate or a remainder may share the entry of another bug.
The numbers 157, 218, 219 and 234 to 239 have no entry, and no report with one of them is on record.

## Router

| Entry | Decision | Gain |
|---|---|---|
| [packed-signatures](packed-signatures.md) | One signature per hop for up to 256 prefixes | The worst key's storm: 5.2 s to about 1 s; the entry has each step |
| [packed-fan-out](packed-fan-out.md) | Re-signs by set, from plans that sessions share | Dequeue: about 120 ns per route to 50 |
| [resign-by-record](resign-by-record.md) | Bitmaps by group, and one encoded batch for all peers with the same re-signs queued | A storm's CPU time: half; 300 customers: a twelfth of v0.3.0's; the update p99 is worse |
| [packed-table](packed-table.md) | Prefetching per transaction, and a cache of attestations | Commit of a re-sign: 72 ns per route to 37 |
| [router-memory](router-memory.md) | Cumulative attestations, key tables by rate, and compaction | An aged signing router: 197 MB to 99 |
| [single-updates](single-updates.md) | The committing goroutine signs and writes a small update | About a quarter less CPU time for each update |
| [update-path](update-path.md) | The transition log's unwritten records are in shared memory; recent changes precede a table; kernel routes are written once | A quarter less CPU time for each update in a lab |
| [update-priority](update-priority.md) | Bulk transactions wait for the queued ordinary updates | The update p99 during a storm: half |
| [output-queue](output-queue.md) | An egress queue without I/O; an export change sends only what differs | Denying one of 300 routes: 300 UPDATEs to one withdrawal |
| [router-core](router-core.md) | Arrays per peer under one lock, and markers for flow control | 4 bytes per unsigned route; tables and lock since replaced |
| [router-table](router-table.md) | Candidates per prefix, chunked transactions and released pages | 500 peers: pauses of 24 s to under 0.1 s, and 1,068 MB to about 250 |
| [router-speed](router-speed.md) | Re-signs on background threads, and stacks in place of `sync.Pool` | Update p99 in a storm: over 200 ms to about 30 |
| [router-storm](router-storm.md) | Compact re-signs, a window by round-trip time, and postponement | The storm on 16 hosts: 12.4 s to 5.1 s |
| [bgp-sessions](bgp-sessions.md) | Markers as ROUTE-REFRESH messages; three levels of capability offers | Proof that a peer consumed the output, for 23 bytes |
| [bfd](bfd.md) | BFD in a worker process; when its failure ends a graceful restart | Failed sessions under load: 20 of 20 to none |
| [restart-limits](restart-limits.md) | A loss that BIRD shares in the router's seat is a limit of graceful restart | Two issues fixed, and four classed as limits |
| [host-faults](host-faults.md) | The median of the replicas' clocks; staggered dials; one descriptor budget; a user per unit | Fourteen scripts pass; a storm needs 4% more memory than in v0.3.0 |
| [aspa](aspa.md) | The ASPA state is computed at import and not stored; the CA asks its routers before a change | Forged paths stopped in `norrland`: 32%, or 96% if all publish |
| [export-class](export-class.md) | OTC carries the export class over iBGP | No leak through LOCAL_PREF |
| [route-server](route-server.md) | One table, and a second selection for a client that may not have the selected route | 1,000 clients in a twelfth of BIRD's CPU time |
| [as-path-rules](as-path-rules.md) | One lazy DFA per policy, and a shared cache of results | Sixty rules on a full table: 23 s to 0.8 s of CPU time |
| [route-listings](route-listings.md) | Sorted pages in the router, and a streaming client | A full table: 20.6 s and 3 GB to 1.5 s and 23 MB |
| [next-hop-tracking](next-hop-tracking.md) | Resolve against a copy of the kernel's routes; backups in nexthop groups | Failover of a full table: 8 s to 0.15 s |
| [kernel-reconciliation](kernel-reconciliation.md) | Compare the kernel's table after foreign or lost events | A deleted route returns in about 2 s instead of never |
| [roa-table](roa-table.md) | Immutable sorted arrays without pointers | 950,000 payloads in 13.7 MB, 0.5 µs per lookup |
| [atomic-generations](atomic-generations.md) | Hold all prefixes at a reload or ROA change, and migrate changed ones first | A withdrawal during a reload of two full tables: 2.5 s to 40 ms |
| [input-files](input-files.md) | Skip and count unusable entries; check limits before decoding | A 60 MB TOML array is refused in 0.3 s instead of 8.3 s |
| [empty-settings](empty-settings.md) | Refuse every value that would decode as absent | An unset template variable no longer permits every route |

## Views and the fallback

| Entry | Decision | Gain |
|---|---|---|
| [view-selection](view-selection.md) | One cache's view at a time; a first view must be read after the start | No revoked key returns through a lagging cache |
| [rtr-extensions](rtr-extensions.md) | Position, age and reports as extra PDUs after ALPN | They change atomically with the keys, and standard peers see none |
| [rpki-validation](rpki-validation.md) | Cache what does not depend on time, and walk the whole tree | A key change among 950,000 payloads: 1,452 ms to 1.1 ms |
| [relay](relay.md) | The RTR session of a router without caches runs through its BGP peers | Such a router stays fresh, and needs no fallback |
| [unsigned-fallback](unsigned-fallback.md) | A router that cannot get a key asks for those routes unsigned | A cut-off router loses none of 950,000 routes |
| [one-fallback](one-fallback.md) | Only a stale router takes a session unsigned; `retired` is a derived label | Four messages and three reasons fewer |
| [cache-tunnel](cache-tunnel.md) | The CA carries an extended RTR session for a router with only standard caches | Bugs 73 and 319 are fixed wherever the CA reaches the router and a cache |
| [starvation](starvation.md) | A fallback needs evidence of a cut-off; senders log backlogs for the audit | Slow caches start no fallback, and late UPDATEs are traced |
| [key-communities](key-communities.md) | Path keys cross legacy routers in large communities | Bug 42 is fixed behind BIRD and FRR with their default settings |
| [path-keys](path-keys.md) | A stale router names the keys of the routes that it sends unsigned | Bugs 247, 259 and 404 are fixed without the relay |
| [retired-keys](retired-keys.md) | Routes under a retired key stay as unsigned ones; revoked signers are asked too | Four reproductions lose no route |
| [withdrawn-keys](withdrawn-keys.md) | Views remember withdrawn keys for 90 days and carry retired ones | No revoked route returns behind a standard cache |

## Rollover

| Entry | Decision | Gain |
|---|---|---|
| [rollover-gates](rollover-gates.md) | A state machine of desired state, with drains in waves | One path for retry, restart and recovery; its simulation found five bugs |
| [gate-evidence](gate-evidence.md) | Count only usable routes, with barriers per session | Four causes no longer hold a gate for nothing |
| [bounded-gates](bounded-gates.md) | Deadlines for the stage gate, the purge and emergencies | Another member's stopped router cannot hold an emergency |
| [batch-signatures](batch-signatures.md) | Up to 32 packed attestations share a signature, if enabled | A storm's CPU time: 0.65 of before, and 0.48 with sets of six |
| [command-times](command-times.md) | Commands timed on a full table and 600 routers | Only a reload of 950,000 originations took over 2 s |
| [expired-sessions](expired-sessions.md) | A pause beyond the hold time ends a session at both ends | The audit of `bench failures` passes without its added rule |
| [island-gates](island-gates.md) | Gates cover the signer's island; reports carry a watermark | A router elsewhere delays nothing; the model's counterexamples |
| [federation-emergency](federation-emergency.md) | One ledger entry orders every earlier key replaced; caches stop the routers of stopped CAs through the key's expiry | No step costs members × keys, and no CA keeps state about it |
| [order-gates](order-gates.md) | An order is a scheduled rollover whose keys have a deadline | Each shortcut of an emergency lost routes |
| [federation-emergency-speed](federation-emergency-speed.md) | Pings, reads and probe passes slow down while changes keep coming; a summary has every answer of zero | Their cost was constant per second, and starved the re-signs on the slowest host |
| [incremental-views](incremental-views.md) | A router holds keys and records in tables whose versions share the unchanged networks | Each view copied and compared all keys, for each cache |
| [order-resigns](order-resigns.md) | Routers infer the keys of an order from the revocation of the standby keys | Probes arrived too late to postpone any re-sign |
| [gates-and-fallback](gates-and-fallback.md) | Gates wait where the fallback cannot help; count probes for the dry run | `complete` means that no route depends on the key |
| [report-index](report-index.md) | Gates on bit sets; no renumbering for a joiner; long pauses that the last report ends | The leader no longer limits an order; faster passes alone starved a slow host |
| [control-path-at-scale](control-path-at-scale.md) | Indexed answers, pipelined Raft, and fewer views while many keys roll | 1,700 keys at once on fresh tables: 156 s to 63 s |
| [control-path-growth](control-path-growth.md) | A packed ledger, a stored mirror, one report stream per follower, and queues under overload | A restarted cache reads a 27th; half the memory with ten years; the leader's targets are missed |
| [control-path-round-trips](control-path-round-trips.md) | Writes and pushed reads without a confirmed read; work per change instead of per key or record | An emergency across sites: 1.1 s to 0.66 s in a small federation; the full size still misses its targets |
| [control-path-delays](control-path-delays.md) | Emergencies skip the batching pauses; less work per change | Emergencies in a row: 1.0 s to 0.2-0.4 s each |
| [external-routers](external-routers.md) | The same state machine, with an explicit confirmation | Other vendors' routers roll without exporting a key |
| [router-dials-ca](router-dials-ca.md) | The CA is the HTTP/2 client on a connection that the router opens | No inbound management port, with the same protocol and rollover times |
| [join-tokens](join-tokens.md) | Tokens and their use are in the member's log | Four commands to a signed route, and no private key is copied |
| [router-enrolment](router-enrolment.md) | An enrolment ends only on evidence of intent | An outdated configuration removes no router |

## CAs and the ledger

| Entry | Decision | Gain |
|---|---|---|
| [ledger](ledger.md) | The repository derives and enforces one list of final decisions | Appends take 6 ms, also after ten years |
| [ca-ledger](ca-ledger.md) | CAs reconcile their state with the ledger on every pass | No takeover or restore undoes a decision; rollovers are as fast |
| [key-report-from-the-ledger](key-report-from-the-ledger.md) | The report reads one summary of the ledger | Complete with every CA down; ten years in about 1 s |
| [compromised-replica](compromised-replica.md) | Not built: proofs that keep one replica from revoking a key | None; it needs Byzantine consensus |
| [revocation-records](revocation-records.md) | One mergeable record per revoked key, stored outside Raft and passed on as changes | Revocations need no leader and survive a rollback; a rollover's bytes no longer grow with history |
| [ca-lease](ca-lease.md) | A lease that the contender times, checked by replicas and routers | Standby CAs; a takeover in about a minute |
| [member-record](member-record.md) | The rollover state, without private keys, is stored in the repository | Rollovers continue after the loss of a CA's host |
| [authority-logs](authority-logs.md) | One signed log per authority, one write per step, and holders that push what a recovery has lost | An emergency: 19 to 31 serial fsyncs to 6; a recovery needs no CA |
| [replaced-signers](replaced-signers.md) | A MAC lets a CA trust its own commits under a replaced key; Raft entries are not verified | A replica cannot dictate a CA's state, alone or with a leaked first key |
| [hosted-cas](hosted-cas.md) | Each hosted member is an ordinary CA without listeners; one long-poll and one lease for the process | An idle member costs no request; a takeover starts every CA |
| [subject-versions](subject-versions.md) | Logs merge by subject and version, and an outbox commits its net effect | A merge needs no history |
| [member-log](member-log.md) | A member's state is a fold over its log, and a file submits only its differences | An emergency: 12 Raft entries to 3; no takeover undoes a ROA |
| [federation-log](federation-log.md) | Certificates, TLS revocations and retained origins follow from the federation's log | A command is one commit from any host; eight known issues end |
| [ca-publication](ca-publication.md) | One end-entity key per hour; compact reports | A publication takes 1/18 of the CPU time |
| [ca-publisher-isolation](ca-publisher-isolation.md) | ROAs are uploaded in the background and published by reference | A revocation under ROA load takes a median of 55 ms |
| [prefix-removal](prefix-removal.md) | The trust anchor announces a removal before it publishes it | No other prefix loses its ROA |
| [retained-origins](retained-origins.md) | The delta that revokes a member also publishes its last ROAs | No covered prefix is lost |
| [member-revocation](member-revocation.md) | A revocation names the network, and reaches nodes through the repository | It works after a restore, and cuts the member's control |
| [key-custody](key-custody.md) | A key file may hold a reference to a key in a token or a TPM | Copies, backups and standbys need no second procedure |
| [border-features](border-features.md) | Multipath shares selection's code; BMP encodes changed prefixes from the table | A slow station delays no route |
| [ca-key-replacement](ca-key-replacement.md) | New CA keys are derived, and old keys certify new ones | Standbys and old backups have the key; no route changes |
| [tls-identity](tls-identity.md) | One root, and a name-constrained intermediate per member | Members issue their own credentials and cannot act as another |
| [tls-renewal](tls-renewal.md) | A renewal keeps the key and the issue time, and travels through the replicas | No setting, no secret on the wire, and every revocation covers it |
| [tls-revocation-by-subject](tls-revocation-by-subject.md) | CRL entries name a subject and a time | A revocation covers every host's certificates and survives file copies |

## Repository

| Entry | Decision | Gain |
|---|---|---|
| [raft-library](raft-library.md) | etcd's Raft, ReadIndex, and validation before the log | The simulation runs the shipped code; failover in 0.44 s |
| [replica-recovery](replica-recovery.md) | A replica never trusts its disk at a start | No acknowledged write lost in 100,000 schedules with wipes and rollbacks |
| [rrdp-history](rrdp-history.md) | RRDP files are rebuilt on request, and caches get one merged delta | One request per read; decoding from 42 to over 200 MB/s |
| [incremental-caches](incremental-caches.md) | Validation by member, compressed deltas, and revocation records that are signed once for all caches | One publication costs a cache 1.6 ms instead of 6.8, and a third of the bytes |
| [slow-disks](slow-disks.md) | Keepalives during a write, and concurrent flushes in an emergency | Service with 0.7 s writes: 0 of 3 runs to 3 of 3 |

## Cryptography

| Entry | Decision | Gain |
|---|---|---|
| [p256-arithmetic](p256-arithmetic.md) | Batched table sums on AVX-512 IFMA | Verification about 44 and signing about 40 times as fast as `crypto/ecdsa` |
| [p256-tables](p256-tables.md) | Tables grow with use, within one budget | 32 MiB gives 39 times, where 110 MiB gives 44 |
| [p256-hints](p256-hints.md) | One equation verifies a batch of hinted signatures | 2.0 µs to 1.3 µs per signature |
| [p256-vectors](p256-vectors.md) | An AVX2 backend, and packed rows for small batches | Without IFMA: verification 7.8 µs to 4.6, signing 6.4 µs to 2.6 |

## Operator tools

| Entry | Decision | Gain |
|---|---|---|
| [dashboard](dashboard.md) | Query each daemon in the background, and remove outdated results | One paused daemon no longer delays the page by 5 s |
| [one-verdict](one-verdict.md) | `health` and the dashboard share one verdict | They cannot disagree |
| [planner](planner.md) | Reachability on fixed edge sets instead of a BGP simulation | 100 of 1,105 routers chosen in 1.9 s |

## Labs, checks and measurements

| Entry | Decision | Gain |
|---|---|---|
| [virtual-time](virtual-time.md) | The federation in one deterministic process, through a replaceable host and a few changes to the runtime | Two virtual hours per minute; ten known issues or their mutants, and nine of 12 other mutants, found |
| [lab-scale](lab-scale.md) | A loopback address per lab, and a supervisor per 256 nodes | 1,994 processes on one machine |
| [fault-scenarios](fault-scenarios.md) | Faults act from outside the daemons, at a rollover's phases | Soaks of over 10,000 rollovers and 1,000 faults without a violation |
| [audit](audit.md) | Check root causes strictly, and consequences by time window | Caught five planted bugs; the windows were since replaced |
| [audit-attribution](audit-attribution.md) | Trace each exemption to an input of the lab | Catches routes dropped for 0.5 s beside a fault |
| [independent-check](independent-check.md) | A second check from the wire, with scripted worst orderings | 87 constructed orderings; ten faults found and fixed after v0.2.0 |
| [interoperability](interoperability.md) | One fabric for all third-party programs, in a network namespace | Found a next hop that BIRD discards |
| [rolling-upgrade](rolling-upgrade.md) | Upgrade a whole lab in two orders, and read its logs for any loss | The upgrade guide is tested |
| [benchmark-method](benchmark-method.md) | Time signed updates from outside, at a customer of each edge router | The system does not time itself |
| [aged-tables](aged-tables.md) | Split sets by tagged prefix lists, in rounds | 0.5 stored signatures per route, where a fresh table has 0.02 |
| [baseline](baseline.md) | The first complete version is the reference for tuning | Its storm took 148 s on 16 hosts, and v0.1.0's 11 s |
| [federation-runs](federation-runs.md) | Run 1,700 routers at full size; balance hosts by signed routes | The worst key's emergency: 24.3 s to 13.5 s |
| [drain-scope](drain-scope.md) | A wave waits only for routers that may have the key | Later failures no longer hold a drain; a session reset no longer ends one |
| [failed-routers](failed-routers.md) | A scheduled drain that skipped routers which answer nobody; removed, because it lost routes | A second behind a hung transit router, instead of two minutes |
| [where-the-time-goes](where-the-time-goes.md) | `bench timeline` splits a rollover at full size by phase, machine and resource | The tables, beside the hardware's limits |
| [continental](continental.md) | Lightweight members against real replicas on one machine; the full preset on 67 | 9,138 processes converge in 181 s; one large island holds most gates |
| [figures-v0.1.0](figures-v0.1.0.md), with [its plot](scale-v0.1.0.svg) | Keep that release's published figures | The reference for v0.2.0's targets |
| [figures-v0.2.0](figures-v0.2.0.md) | The same for v0.2.0, with a set of runs that its page omitted | The reference for the packed targets |
| [figures-v0.3.0](figures-v0.3.0.md) | The manual's figures from v0.2.0 to the batch signatures | Includes those on 16 hosts and with IFMA |
| [final-figures](final-figures.md) | The commits and seeds of the manual's figures | The missed targets and the remaining regressions |
| [figures-first-packed](figures-first-packed.md) | The figures of packed signatures before their tuning | The reference for that tuning |
| [figures-scale](figures-scale.md) | Keep the earlier figures of 420 and 2,500 networks | The reference for the final runs |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Keep the bug fixes, and measure the storm again | None: a packed storm takes about 8% longer |
| [final-checks](final-checks.md) | Run every check on the fixed code | Two races removed from the black-box tests |

## Model reviews

| Entry | Subject | Result |
|---|---|---|
| [router-review](router-review.md) | The first router and table | Five defects fixed |
| [router-core-review](router-core-review.md) | The redesigned core and compact re-signs | Five defects fixed, none with an unverified path in use |
| [packed-review](packed-review.md) | The packed format, implemented again from the manual | Three faults fixed, none with a wrong route state |
| [p256-review](p256-review.md) | The P-256 arithmetic and its bounds | No wrong result; signing now zeroes its buffers |
| [p256-hints-review](p256-hints-review.md) | Hinted verification and the vector backends | No defect |
| [replaced-tests-review](replaced-tests-review.md) | Every test and audit allowance changed since v0.2.0 | Seven tightened; stricter tests found four faults |
| [replaced-checks](replaced-checks.md) | Checks and reproduction scripts that the bug fixes outdated | Five scripts had weaker replacements; three tests added |
| [manual-contradictions](manual-contradictions.md) | The manual's 19 contradictions and their resolutions | Twelve ended with a weaker statement; one false and three incomplete ones corrected |
| [suspicions](suspicions.md) | Suspected bugs, and what was tried for each | Most of those tried were real, and three are open; several not tried |
| [cost-of-bug-fixes](cost-of-bug-fixes.md) | The fixes against v0.4.0 in `bench failures`, `storm` and `ingest` | Unsigned ingest 7% slower; one seed slower, unexplained |
| [speed-changes-on-an-idle-machine](speed-changes-on-an-idle-machine.md) | The speed changes against v0.4.0 and against their parents | An order at a quarter of the size 20% faster; 16% more RSS in the storm; several changes within the noise |

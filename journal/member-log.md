# A member's state in its log

**Problem.** In v0.3.0 a member's routers, ROAs and freeze stood in its file, `routers.json`, the member record, the ledger and the published
objects. Each start and takeover guessed which was newest, with `config_epoch`, six fields for the freeze, inherited ASNs and addresses, and the last
eight replaced ROA sets. Bugs 270, 335, 336, 444 and 456 had no local fix, and a standby that restarted after its takeover withdrew 5 of 20 ROAs.

**Choice.** `authority/memberlog` folds the log into routers, ROAs, the freeze and the certificates of unrevoked keys. A file is a source of events:
a host submits the difference from the version that it last applied. The state is four slices and no goroutine, so one process can hold many.

| Question | Options | Choice |
|---|---|---|
| Where are revocations, emergencies and quarantines? | A second copy in the fold; the ledger, which the repository derives from the same commits | The ledger. The rollover machine already obeys it, and it also has what the federation and the replicas revoke. |
| Why are certificates in the log? | Reading them from the publication point fails after a recovery: it lacks later keys (173), or has them under a CA key that the standby cannot verify (444). | About 1.2 kB per key in the log, removed by its revocation |
| What does a start do with a deletion? | Forget it; keep it for the next reload | ROAs, settings and the freeze wait for a reload, as an operator who has edited the file expects. An absent router is forgotten, so that no unrelated reload [revokes its keys](router-enrolment.md). |
| A changed `[[router]]` table | Submit the table; submit the changed settings | The settings. Otherwise a new address in an outdated file would bring back its `asn`. |
| ROA events | One per payload; one binary difference per reload | The difference, about 7 bytes for an IPv4 payload before Base64. A replay drops only the payloads that a later commit names. |
| Before every replica is upgraded | Refuse to run; hold configuration changes; act on the future seed | The seed and the outbox, written through v0.3.0's requests (`member/seed.go`). The next release can delete that. |
| Who may have signed the log? | Only keys that the host holds or derives | Also the ledger's CA keys, at a host without a copy. Otherwise a recovery from before two CA key rollovers would lock it out. |

**The emergency's path.** The publisher, the record, the router list and the ledger each had a writer, and every step waited for `routers.json`.
Now a publication carries the pending events and the record, progress waits up to a second for the revocation's commit, and an emergency saves in the
background: a lost save is a restored disk, which the CA already handles.

Measured in a lab with five replicas and two routers, on a busy host, from the request until the other router has dropped the key. Three runs each:

| | v0.3.0 | Now |
|---|---|---|
| Raft entries | 12, 13, 14 | 3, 3, 2 |
| Time | 0.22, 0.19, 0.23 s | 0.14, 0.12, 0.14 s |
| Time with every fsync of every node delayed by 0.2 s (`strace`) | 9.15, 8.36, 6.33 s | 0.97, 0.95, 0.96 s |
| So, serial fsyncs | 31 to 45 | 4, all at the router: its list of suspected keys, and the new key. A majority's fsync of the revocation record is the fifth. |

The commits alone, without revocation records, took 2 entries and 9 serial fsyncs. A first version took 13: a commit of progress that had waited for the
first publication ran ahead of the revocation. The committer now checks again whether it is still due.

**Keys.** `Key.State` is typed, with one table of transitions. Its `Retirement` has a cause and a deadline that only tighten, and survive the adoption of a record.
Rollovers still list the keys that they drain, because their results and statuses are per rollover.

**Wait for replacement ROAs (428).** The timeout of half a cycle withdrew the ROAs that were not signed yet. It is gone. An emergency's revocation no longer needs
the publication to reach Pathseal routers, so the emergency now waits up to 0.1 cycle too.

**Cost.** A deletion needs a reload, not a restart. An unchanged reload no longer makes an outdated file the truth; `ca apply-config` does.

**What failed.** Calling a router only at its enrolled address. Each CA of a lab reaches a router through its own proxy, as hosts in different
management networks do, so every standby raised the alarm and used the other host's path. The file's address comes first again, and the log's is the fallback.

Forgetting the routers of an earlier enrolment brought back an invented quarantine: a router with revoked certificates but no record counted as quarantined.
That guess now needs a member without any record (`TestRouterThatANewEnrolmentAddsLaterIsNotQuarantined`).

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Files and the member's state

The routers, the ROAs, the ASPAs and the freeze are the member's **state**, which its log holds. A file only proposes changes to it. Each host,
active or standby, remembers the version that it last applied, and submits the difference:

| Event | Submitted |
|---|---|
| Reload | Everything that was added, changed or deleted since that version, or nothing if the file is refused |
| Start | Only new `[[router]]` and `[[removed_router]]` tables, new ROAs, further providers of an ASPA and a new `freeze = true`, because the file may be an old copy. A reload submits the rest, except that a router which was absent at a start stays enrolled. |
| Start with an empty data directory, or after `ca restore` | Nothing. The file becomes the applied version. |
| First start of an enrolment | The whole file |
| `pathseal ca apply-config NAME` | Whatever makes the state equal to the file that the CA `NAME` has loaded |

So an outdated file removes nothing, however often it is reloaded. While a file differs from the state, its CA raises
`config_differs` and lists what `ca apply-config` would change. A CA that becomes active also enrols the routers of its file that were never decommissioned.

A reload succeeds without the repository: the change waits on disk, and takes effect when the repository returns. It is dropped if
another host changes the same router, ROA or freeze first. An external router's commands and `rtr_address` always come from the active CA's file.
Hosts may also have different addresses for a router. A CA calls the one in its file; if the first call fails, it uses the enrolled address,
and raises `config_differs`, for as long as the router answers only there.

A router that has joined, or that `ca enrol-router` has added without `--config`, is no difference while a file does not list it.

A new router gets its first key without a command. A router is removed by `ca decommission-router`, which leaves a `[[removed_router]]`
table with its `name` and the `time`, or by deleting its table and reloading. Its keys are drained and then revoked, so stop its signing first;
to revoke them at once, quarantine it. Keys of an ASN that the member no longer holds are not drained.
To enrol it again, add its table and reload, or run `rollover start` for a router that the file lists.

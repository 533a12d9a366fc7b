# The ledger in the repository

## Problem

In v0.2.0 each CA host kept its decisions in its own files, and requests had no order. A takeover could certify a revoked
member again, a repeated request could lift a later quarantine, and `key report` believed whatever the CAs that answered
said. A CA whose clock was two hours ahead got an acknowledgement for a revocation that no validator would accept.

## Decisions

**The repository derives entries from publications.** The first plan had CAs send entries with each publication. That makes
the record as complete as the least careful CA, and leaves v0.2.0 CAs out. The proposing replica already parses the
manifest and CRL, so it also compares the certificates with the ledger and puts `key_published`, `key_withdrawn` and any
missing revocation into the same Raft command. A CA's own entries only add what the repository cannot see: the router, the
cause, the actor. They are a separate request; a scheduled revocation is appended first, which costs one commit (6 ms). The
price is five entries per rollover instead of three.

**A certificate that is already published may stay.** Refusing every publication that lists a revoked key would let a
federation revocation block the revocations of a v0.2.0 CA, which does not know of it. Only a new (key, serial) pair is refused.

**Keys are per member.** Anyone can certify any public key. With one record per SKI, a member could certify another's key,
revoke it, and so stop the owner's publications. Only the federation's revocation crosses members.

**An immutable state.** Replicas publish their state through an atomic pointer, and validate a command against a state that
may be discarded. A mutable state under a lock would need undo. The tables are copy-on-write in 256 shards and the log in
chunks of 64, so an append copies about 350 map elements at ten years. Appends take 7 ms with an empty ledger and 6 ms with
441,500 entries; publications 18 and 16 ms. The differences are noise.

**One precondition per member.** A command states the last position of each member that it concerns. A precondition on
the whole ledger would have made 420 CAs retry each other's publications. Positions are assigned when the command is applied.

**Positions jump at a recovery.** `repo recover` can lose the tail. If positions were reused, a request made in the lost
tail could outrank a restored quarantine. A pair (epoch, index) would do too, but one integer is simpler for every caller.
The first version restored a lost member revocation by its original position, and a lost certification before it then made
it look outdated. Recorded revocations now name their enrolment.

**Notices travel in the update's body.** The trust material is fetched by hash in a second request, which repeats the read
when it changes in between. Retired keys change with every rollover, so that race would be common. A change without a
publication needs a serial, and the schema of RFC 8182 forbids an empty delta, so that delta repeats the trust anchor's CRL.
A key is listed as retired when it is withdrawn, not when it is revoked, so a scheduled rollover takes no extra serial.

The first rule for "a later emergency makes retired keys stolen" compared the emergency with the key's first entry. An
emergency revokes the old key after it activates the standby, so that standby could never be retired. It is now compared
with the key's revocation.

**The ledger starts only when every replica answers with the new format.** Leases (format 2) started when a majority
answered, and a replica that was down then exited on its return. The ledger starts without anyone asking for it, typically
while a replica is stopped for its own upgrade, so the stricter rule is the safe one. It costs the ledger while a replica is dead during the
upgrade; an alarm names that replica.

**A wrong date is an HTTP error, not an RFC 8181 refusal.** Clients treat a refusal as final. The wrong clock may be the
replica's, and it would then block revocations that four others accept.

**Growing from three replicas to five** still takes a new epoch. Raft membership changes would have to be proved against
the rule for restored disks, for an operation that happens once. The old replicas exited only because their disks had
another voter count; they now wait, state their log position so that no acknowledged write is lost, and copy the new epoch.
Clients alarm rather than learn the list, because the replicas know only the addresses at which they reach each other.

## Size

595 routers for ten years are 441,500 entries and 89,000 keys: 18 MB in a snapshot (gob and deflate; 1.0 s to write in the
background, 2.6 s to load) and 211 MB of heap. The whole summary reaches a client in 0.51 s. Keeping old chunks encoded would
cut the heap to a third at a guess, but each CA's first read would decode all of them; it was not built.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Entries

The repository gives each entry a position, its own time and the TLS identity of the writer. The entry also names the member,
the actor who asked for it and a reason.

| Kind | Written by | Records |
|---|---|---|
| `key_published`, `key_withdrawn` | the repository | A router certificate has entered or left the repository. A CA restores the lost withdrawal of a retired key, or one from before the ledger. |
| `key_certified`, `key_activated` | the member's CA | The key's router, and its switch to the key |
| `key_resumed` | the member's CA, or the repository from the router's report | A restored router has returned to a key that it had replaced. |
| `key_revoked` | the member's CA | A revocation and its cause: `scheduled` or `emergency`. `estimated` marks a key whose switch the router had not confirmed. |
| `emergency_requested`, `emergency_finished` | the member | An emergency, with the time at which the leak was suspected |
| `quarantined`, `quarantine_lifted`, `decommissioned`, `recommissioned` | the member | Whether a router may get a key |
| `frozen`, `unfrozen` | the member | The state of its schedule |
| `tls_revoked` | the member or the federation | Every TLS certificate of one subject that was issued until a time. Nodes enforce the signed CRL that comes with it. |
| `started` | the repository | The start of the ledger in data of v0.2.0 or earlier |
| `history_imported`, `history_gap` | the member's CA | The import of its earlier event log. The recovery of an empty ledger, or of a disk without one, also writes a gap. |
| `key_revoked_by_federation` | the federation | One router key |
| `member_certified`, `member_revoked`, `ca_key_replaced` | the federation | A member's enrolments and CA keys |
| `gates_exempted` | the federation | A router's exemption from the rollover gates, and its end |
| `replacement_ordered` | the trust anchor | An order to replace every key that precedes it, of all members or of up to 1,024, by a deadline. The members read it too. What is left then gets a `key_revoked` with the cause `emergency`. |
| `origins_ended`, `root_retired` | the federation | The end of a former member's retained ROAs; a retired TLS root |

The repository compares every publication with the ledger and adds what the CA has not written: a revocation (with the cause
`unknown`, which routers treat as an emergency), or a member's certification, revocation or replaced key. No CA can therefore
keep a key or a revocation out of the ledger. When a router began to sign with a key is the member's word, but cannot be later than the entry.

A member writes only about itself, and its CA only by a signed commit or under the lease. The federation writes about anyone.
An entry loses an `asn` that its member neither holds nor held for that key, and an `actor` of another member becomes the writer.
Times are kept in UTC, and limited to the years 1970 to 9999.
A member reads its own entries, and can look up any key without the actor and reason of its revocation.

### What the repository refuses

| Request | Refused when |
|---|---|
| A new or renewed router certificate | The member or the federation has revoked the key, or its issuer's enrolment is revoked or superseded. A certificate that is already published may stay, so that it holds up no other revocation. |
| A new or renewed member certificate | Its CA key was replaced, or its key or enrolment revoked. The member can enrol again with a new key. |
| The activation of a key | The key is revoked, or the router is quarantined or decommissioned. |
| Lifting a quarantine, recommissioning, freezing or unfreezing | The request was made before the decision that it would undo, or an operator tries to lift something without the CA. A request carries the ledger's position from when it was first made. |
| Revoking a member | The request was made before the member's current enrolment. |

A repeated request changes nothing, and one refused entry does not fail the others of its request.

### What views get

Every replica derives a revocation record from each revoked key. In the other direction, the leader adds an entry for each record that
was requested without it, or whose entry a recovery has lost while the key is published or was revoked by the federation.

A revocation by the federation, the end of a key's retirement and a TLS revocation advance the serial. If no object has changed, the RRDP delta
publishes the trust anchor's CRL again, unchanged. Standard RRDP clients see nothing else of the ledger.

With its next read, a Pathseal cache also gets the number of the last manifest of each member whose origins were ended.

### Quota

Each enrolment of a member may have 100,000 entries, and 1,000 more for each day since the member's first. The scheduled rollovers
of 1,024 routers take about 210 a day. Above the quota the member gets no new key: its CA raises `publication_failed`, and publishes
its manifests, ROAs and revocations without that key. Emergencies, quarantines, decommissioning, TLS revocations and publications
during an emergency or with a revocation can use as much again. Beyond that, an emergency revokes without a replacement after
0.1 cycle. The revocation of a certified key is never refused, nor is a signing router's first emergency, quarantine or decommissioning.

A reason has at most 512 bytes, and a request at most 512 entries.

### After an upgrade

A repository with the data of v0.2.0 or earlier starts its ledger by itself, once every replica runs this release and answers. Until then
it raises `repo_upgrade_incomplete`, and CAs wait. If a replica is gone for good, replace it.
After a recovery from a backup that precedes the ledger, it does not wait for the replicas named in `--without` once a CA that had read it runs.

The first entries are the certified members and their published keys. Each upgraded CA then imports its event log once,
and a standby adds what that import lacks when it gains the lease.
Those entries are marked `imported`: they are the member's word. A key or enrolment that was revoked before the ledger
started is refused only after that import.

### After a recovery

`repo recover` loses the entries that the chosen disk lacks. They return with the logs, marked `imported`, in their
first order and with their original times. A returning replica, and each CA, active or standby, also pushes its copy of the ledger, which has
the entries that are in no log. A decision that a later one has replaced is left out. Positions jump ahead in the new epoch, so no request from before
the recovery can undo a restored decision. `key report` has a `missing` row for that period.

### Size and speed

A rollover adds five entries. For 595 routers over ten years:

| | |
|---|---|
| Entries | 441,500 |
| In a snapshot | 29 MB |
| In each replica's memory | 65 MB of heap; allow twice that |
| Added to a replica's start | 1.5 s |

| Request, five replicas on one machine | Ten years |
|---|---|
| Append one entry | 6 ms |
| Issue and publish a key that replaces another | 18 ms |
| Read every key and emergency, for `key report` | 550 ms |
| Read the current keys | 14 ms |
| Find a key | 8 ms |
| Read one member's entries, as a CA does at its start | 41 ms |

These are from one run on a 32-core AMD EPYC machine that was running other tests:

    go test ./internal/repo -run '^$' -bench Ledger -benchtime 10x

Entries are never deleted, and their times are the repository's: the median of the replicas' clocks.

### Endpoints

All need a CA's or an operator's credentials, and return status 501 before the ledger has started.

| Path | Request | Response |
|---|---|---|
| `POST /v1/ledger/entries` | `{"after": POSITION, "limit": 4096}`, and optionally `member`, `kinds`, `ski`, and `wait_seconds` with `epoch` | `entries`, and `next` for the following page. The last page has `next` equal to `position`. |
| `POST /v1/ledger/append` | `{"entries": [...]}` | `refusals`, with `null` for each entry that is in effect |
| `POST /v1/ledger/push` | A CA's lost entries, as for `append`. It needs no lease. | |
| `GET /v1/ledger/keys/PREFIX` | | The first 32 keys whose SKI starts with those digits |
| `POST /v1/ledger/summary` | Optionally `member` and `from` | Members, routers, keys, emergencies and recoveries, in Go's gob encoding |

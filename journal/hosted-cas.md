# Hosted CAs

**Problem.** A small member will not run a CA with a standby, so the federation must run 2,500 of them in one process of under 2 GB, through the code of a member's own CA.
That CA assumed a process to itself: listeners, a copy of the federation's log and of the TLS revocations, three long-polls, a lease request every 10 seconds, and an RSA key for objects every hour.

**Choice.** A hosted member is an ordinary `ca.Node` with a daemon that has no listener. It keeps its own TLS identity, lease, log and files, so replicas and routers
cannot tell it from a member's own CA, and their rules and quotas apply unchanged. The process shares only what does not identify a member.

| Question | Options | Choice |
|---|---|---|
| How do 2,500 CAs reach the replicas? | One HTTP/2 connection with a signed delegation in each request; their own connections, and one long-poll that says who must read | The second. Delegation adds a way to authenticate, and one member's upload would share a flow-control window with another's revocation. An idle CA now has no connection; a busy one pays a handshake. |
| What does that long-poll carry? | A cursor at the replica; a version for each member from the client | Versions, 12 bytes each. A cursor is lost at a change of replica, and every CA would then read everything. |
| What does the standby run? | A standby of each CA; nothing | Nothing. A standby's request and the holder's renewal are two Raft entries every 10 seconds: 500 a second for 2,500 members (computed, not run). One lease selects the process, and its holder inherits each member's lease in one request. The cost is a slower takeover. |
| How is the member selected? | A URL prefix; the TLS server name | The name. The process then presents the member's certificate, which routers and commands already check. |
| How does a standby get a new member's keys? | Derive them from one secret; the federation's log; the processes send files | Files. Derived keys can never be deleted or imported, and every member's CA downloads the federation's log. |
| How does a member move? | A new enrolment; the same keys and a takeover | The same keys. A new enrolment voids every router key and TLS certificate. So the federation has seen the keys of a member that leaves. |
| The key of manifests and ROAs | One for each member; one for the process | One. 2,500 RSA generations would precede the first publications. Its certificates are each member's own. |
| Stop idle CAs to save memory? | | No. A start costs round trips and a Raft entry, and a restarted CA cannot use its staged standby without the repository. |

## What failed

- **A member could not take its lease back.** A refused request marked the lease as contested, the hosted holder renewed within milliseconds, and the next attempt again named an old
  version. A holder with a timer had hidden that race. A request for a takeover no longer contests.
- **A crash lost the event of a published key** (P1 in `standby/takeovers.json`, seed 1). An emergency does not wait for the disk, and its events waited behind an earlier flush.
  A member's own CA had the same window, but here one crash hits several emergencies. The append no longer waits for a flush, and an emergency gives it 20 ms.
- **A lease outlived its signer.** An idle hosted CA repeats its lease request only every 5 to 15 minutes. After a replica's credentials were revoked, or their root retired, its routers
  refused every key for that long. A router's refusal now starts the request, which also removes a wait of up to 10 s at a member's own CA.
- **Routers that are down.** Each was called every second, and each failure ran the event loop. With 6,000 of them the first start took 850 s of CPU. A hosted CA now backs off to its poll interval.
- **One change woke four readers,** each with a connection. The first keys of 6,000 routers reached the limit of 20,000 descriptors, at 2.6 GB. The version now has a half for the log, and a client has two connections at most.

## Memory

250 members with 600 routers, idle, one run each on a busy machine:

| | RSS | Live heap | Stacks |
|---|---|---|---|
| First version | 456 MB | 113 MB | 68 MB |
| Small ledger tables, no second copy of the saved state, the history index on demand, small buffers, and `GOGC` 25 | 254 MB | 87 MB | 62 MB |

The changes were measured together. By the heap profile the first four save about 20 MB, so most of the gain is the collector's. The rest is a long tail: no allocation site has more than 7%.
A CA has 22 goroutines and three for each router. Each keeps a stack of 8 kB however often the collector runs, because a stack shrinks only below a quarter of use.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Takeover and faults

The processes share one lease, which expires like a CA's. `ca status` and `ca takeover` with the federation's
credentials show and move it. The standby runs no CA. When it becomes active it starts them 32 at a time, and each takes its
member's lease. A request of a member's operator starts that CA at once.

| Fault | Effect on other members |
|---|---|
| A member's files are missing or damaged | None. The process raises `hosted_ca_failed`, and retries every 10 seconds. |
| A member floods the API | None. Each role of each member gets 100 requests a second after a burst of 2,048, where 16 KiB count as one. So does each address of clients without valid credentials. The rest wait for up to 30 seconds, or get status 429. |
| A member changes many ROAs, or its routers hang | None. Its signing takes one core, and it has its own connections to the repository. |
| The process or its disk fails | Every member's CA has that failure. Routers keep signing, and `key revoke` works through the replicas. |

| Alarm or metric | Meaning |
|---|---|
| `hosted_ca_failed` | A CA cannot start. The text names the member and the file. |
| `hosted_peer_outdated` | For a cycle, another process has not confirmed that it has every member's keys. |
| `pathseal_hosted_lease_held` | 1 at the active process |
| `pathseal_hosted_members`, `pathseal_hosted_member_alarms` | Members by `state`, and by the `code` of their alarms |

## 2,500 members

`pathseal bench control --hosted-cas --scale 1 --idle 10s --skip all-keys,order --seed 53011`: one run on 20 of 32 cores without IFMA, beside other benchmarks. Every router confirmed every rollover.
Each member has one router, because the federation's two caches could not serve the preset's 6,000. So a member with more routers costs more than this shows.

| | Active process | Standby |
|---|---|---|
| RSS after ten rollovers | 1.77 GB | 0.48 GB |
| Peak during a restart; a takeover | 1.70 GB | 1.69 GB |
| Idle cores | 0.17 | |

| Seconds from an emergency's request to its acknowledged revocation | |
|---|---|
| Alone | 0.54, 0.54, 0.58, 0.60, 0.63 |
| Beside another member's flood, of which 206 requests a second were answered | 0.10, 0.77, 0.81, 0.86, 0.88 |
| Requested at the start of a restart, which takes 17 s; of a takeover, which takes 110 s | 2.7; 3.8 |

So the flood delays another member's emergency by about 0.25 s. Whether that is in the hosting process, or in the replicas that commit the flood's ROA changes, was not examined.
An earlier attempt on four overloaded cores with a saturated disk made no progress for three minutes while the first keys were staged, and gave up.

# The federation's log

## Problem

In v0.3.0 the federation's commands wrote certificates into a members directory, and the active trust anchor reconciled that directory
with the ledger and its publication point. Each host had its own directory, so the daemon had to guess which of three sources was newest:
from notBefore, from notAfter minus the lifetime, and from two ages hidden in the serial number. Known issues 50, 392, 420, 437 and 438
were cases that the guess got wrong, and 284, 324, 361 and 363 were facts that only one host had.

## Choice

The state (`internal/authority/federation`) holds what a certificate says, not the certificate. Its serial number is a hash chain over the
events that changed it, and RSA PKCS #1 v1.5 signatures are deterministic. So a command, the active trust anchor and its successor all issue
the same bytes, and nothing has to carry certificates between hosts. The TLS revocations of members and the retained origins follow from the
state in the same way.

A command writes one request file and then commits it. That file is the whole decision: `federation revoke` used to save the TLS root's CRL first,
so a kill in between revoked only TLS. The files of earlier releases are read as requests too, so the migration has no rules of its own.

## Options tried

| Option | Result |
|---|---|
| Events that carry the certificate | Rejected on paper. A change of one list would have to be rebased on the other after a fork, which is `kept_lists.go` again. |
| The log client's outbox, which holds events | Rejected on paper. An outdated directory cannot name the enrolment that a revocation must end, and a request must be checked against the state at its commit. |
| Order queued requests by revision only | Rejected on paper. A revocation queued in a restored directory must end an enrolment that the directory never saw, and one left on a stopped standby must spare a later enrolment. Both have an old revision; only their times differ. |
| "No clock if the host's last known request is still the member's last" | Failed the property test. A late request became the last one, and its successor then overtook a decision that the host had never seen. A request now carries the time of the last decision that it knew. |
| The decision's time in the serial number | Failed eight tests. A queued command cannot know that time, so its response differed from the published certificate. |
| Operators among the federation's nodes | Failed `TestRetiredTLSRootDoesNotReturnWithALaterIssue`: credentials from a leaked root blocked the retirement of that root. |

The first design therefore ordered a queued request by its time on the repository's clock, for each part of a member. A correction of the host's
clock while the request waited shifted it, and it could undo another host's decision (`corrected-clock-reorders-queued-request`).

Now no clock orders a request. It names the decisions about the member that its host knew: the IDs of requests, the serial numbers of the
certificates, and a revocation. If the member has any other, a certification has no effect, and a revocation ends only the enrolment that it names.

- The first rejection above was wrong, because it confused the request with its command. A command that still runs reads the log once it can, and
  repeats its revocation for the enrolment that it finds. A command that has failed says to repeat it, and owes nothing more.
- The second failed because it applied a request in part. A superseded certification now has no effect at all, and neither has its successor.
- A subset, and not the equality of a revision: before the logs start, a restarted trust anchor seeds a state without IDs, and must still apply an
  acknowledged request that it had not published. The serial numbers keep it from applying one that it had.
- A serial number that a request has set counts by that request's ID alone. The trust anchor shifts the validity of a host whose clock is ahead, which changes
  the serial number, so that host's next request was superseded by its own predecessor. The property test had lost that case by using the true time for validities.
- A command whose first read of the log failed confirms a revocation only after a successful read. It used to accept the published state, which lacks an enrolment
  that is committed while no trust anchor runs, and exited 0 with that enrolment intact (`TestRevocationIsNotConfirmedBeforeItHasReadTheLog`).
- The cost: a failed `certify` that changed the ASNs is dropped if another host changes only the prefixes, or the member renews itself.

The times in the state are now those of the commits, and increase for each member. The fold compares them in a replay after a fork. Only the files of
v0.3.0 are still ordered by their own times, because they have nothing else. The time of a revocation's command is where it starts in the ledger.

## Without the repository

`certify` first queued whenever the log did not answer, and succeeded with a warning. An outdated directory then issued a response for revoked keys (the
rest of bug 50), or replaced an enrolment without `--replace`. Failing after the request is queued would leave the second, so the command now reads the log
before it checks or queues anything.

A directory that names no replica fails too, if it has issued a replica's credentials. Otherwise it may be that of a federation without a repository,
and a copy from that time has the same bytes, so no program can tell them apart. There the command queues, and its result says that the member is not
certified yet. Failing instead would end every set-up that issues members' credentials before the repository exists, such as a lone router's.

## Before the logs start

Until every replica is upgraded there is no log. The trust anchor then applies the same events to the state that it would seed, in memory,
and appends those that the ledger knows. Requests stay in the outbox, and their IDs make the second decision a no-op.
A command succeeds once the active trust anchor has published its request and saved the state in the same directory.

A standby cannot drain its outbox meanwhile, because v0.3.0 has no log to hold a request. In the documented order the trust anchor is upgraded last,
so bug 438 then needs a trust anchor on v0.3.0. It also shows, with a failed command, at one that was upgraded before the replicas. The command could
append `member_revoked` to v0.3.0's ledger as an operator; that would be code for an order of upgrades that the manual does not give.

## Future times

`tls revoke` with a clock five hours ahead dated the CRL's subject entry in the future, and `tls issue` then postdated the next certificate to
follow it. Refusing such a CRL would leave leaked credentials valid because of a clock. Instead the certificate is valid at once, and its subject states an
issue time that only orders it after the entry. A v0.3.0 node ignores that and refuses the certificate, as it did before.

## Retained origins

The copies of a member's ROAs are an event, committed before they are published. That replaced `retained-origins.json`, the names of decisions that
it was compared with, and the manifest numbers of returns in the trust anchor's record.

The withdrawal of a revoked member's certificate waited only 2 s for the copies, because it was what revoked the keys. With copies that take 3 s,
a view had neither the ROAs nor their copies. Revocation records now drop the keys at the commit, so the withdrawal waits up to half a cycle.

A recovery from before a member's CA key rollover brings back objects under a key that the log has replaced. Certifying that key again would undo the
rollover, whose reason may be a leak. With the member's CA down and no federation cache, a new cache served 1 of 2 ROAs. The trust anchor now copies them as it withdraws the key.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### The trust anchor

The federation's log holds the members, their resources, CA keys and TLS authorities, the retained origins,
the router keys that the federation has revoked, its own nodes, and the successions of the trust anchor's key. The active trust anchor publishes what follows from that state.
No start, takeover or restore changes it.

`federation certify`, `renew` and `revoke` are one commit each. They work in any copy of the authority directory, even an outdated one
on which no daemon runs, and reach the replicas named in `DIR/ca.toml` or in the configuration with which a trust anchor last ran there.
A member has one TLS authority, so certifying a new one revokes the earlier one.

`certify` and `renew` write a response only for a committed change. If they cannot read the log within 25 seconds, they fail and change nothing.
A request is **queued** in three cases:

- The directory has neither named a replica nor issued one's credentials. The command says that the request is only queued.
- Its commit is not confirmed within 25 seconds. The command fails; repeat it for the response.
- `revoke` cannot reach the log. It fails unless that ends within `--wait`.

The next command or running trust anchor on that directory commits it, a standby too, unless it is superseded.

The commands use the `members_directory` of `DIR/ca.toml`, or else `DIR/members`; `config check` and `ca run` refuse any other.
If an error in that file hides the setting, `revoke` warns and uses `DIR/members`, and the other commands fail.

| In `members_directory` | Content |
|---|---|
| `asNUMBER-ID.request` | A queued request |
| `federation.log`, `federation-state.json.gz` | Copies of the log and of its state. Commands use the second without a repository. |
| `anchor-successions.json`, `replicas.json` | The successions, for `repo init`; the replicas' addresses |
| `*.pem`, `*.revoked`, `*.revoking`, `key-history.json` | The members of v0.3.0 and earlier. They are committed like queued requests, and then removed. |

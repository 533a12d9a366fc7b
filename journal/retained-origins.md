# Origins that outlive a member's keys

## Problem

With a provider's ROA for 11.0.0.0/18, revoking its customer dropped the 64 customer prefixes inside it, although the
runbook said "unsigned". So did a CA that stayed down for a manifest's lifetime. A cut-off cache lost them too: its
members' manifests expired one by one, and the provider's could outlast the customer's.

## Options

| Option | Verdict |
|---|---|
| Caches keep an expired or revoked member's payloads | Rejected without building. A restarted cache and every standard validator would lack them. |
| The trust anchor always publishes copies of all ROAs | Rejected without building. It doubles the repository, and a member's withdrawal would wait for the trust anchor. |
| Publish the copies first, then revoke | Rejected after a sketch. The background ROA writer starts only after the first publication, which at a start can already be the revocation, and an update in flight could remove the copies again. |
| The publisher adds the copies to the delta that removes the certificate | Chosen. No serial lacks both. |

## Details

- **No state on the host.** A copy's file name starts with the member's ASN, so a takeover reads the set back from the repository.
- **An end names a publication.** The ledger entry's ID is the hash of the member's manifests. A flag per member would also have
  ended the origins of a member that returns and lapses again years later, and a manifest's times are too inexact to compare with the entry's.
- **A return needs a ROA.** A CA publishes its first manifest before its ROAs, so releasing the copies at the manifest would leave a gap.
- **Large objects.** The trust anchor never loses a prefix, so the copies use the largest group size. At one object per payload,
  forty small members could have used up the quota of 10,000 objects.
- **Members revoked earlier are not revived.** Their objects are still in the repository, but their prefixes may have moved on.
- **A stale cache validates at the time when it turned stale.** Routers still expire keys themselves and turn BGPsec off ahead of that.
- **Cost.** `federation revoke` of a member with 150,007 payloads took 1.15, 1.05 and 1.25 s, signing and uploading the copies
  included (small lab, shared 32-core machine).
- The audit's `manifest_expiry` stays: it never exempted a loss, only the absence of keys and the downgrade to unsigned.

## Checking a state that lasts milliseconds

The interoperability suite replays the repository serial by serial: a proxy replaces only the notification file, and the
replicas rebuild each old snapshot. That shows rpki-client and FORT every serial of a revocation, and the trust anchor's
`prepare` state, which no signal or partition could hold deterministically.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

A member's prefixes often lie inside a ROA of its provider. Without the member's own ROAs they would be
origin-invalid, and every router would drop them. So the trust anchor publishes a copy of a member's last ROA payloads
when that member cannot. The copies are ordinary ROAs, which standard validators accept too. Nothing needs to be configured.

| Cause | The copies appear | They go |
|---|---|---|
| `member_revoked` | In the same repository serial as the revocation | When the member has enrolled again and published ROAs |
| `member_expiring` | A seventh of the shorter lifetime (normally a day, and at least three cycles) before the member's manifest or certificate expires | When its CA has published a current manifest under a current certificate |
| `member_without_roas` | They remain from one of the other causes, or from an enrolment that a new key has replaced, or from a replaced CA key whose objects a recovery has brought back | When the member has published a ROA |

The member's router keys are not retained, so its routes are unsigned meanwhile. While the member has a certificate, the copies
cover only the prefixes in it. A cut-off cache needs no copies: it keeps its last view whole.

### Failures and limits

| Case | Effect |
|---|---|
| The trust anchor is down for the whole last day of a member's manifest | Pathseal's caches keep the member's last ROAs until the copies appear, for at most three cycles after the trust anchor's return. Standard validators drop them meanwhile. |
| The copies cannot be published | Critical alarm `origins_not_published`. A revocation goes ahead without them: at once after an error, and after half a cycle (2 s to a minute) if they are slow. They follow later. Pathseal's caches drop the member's keys without waiting. |
| The copies of all members exceed one member's quota | The same alarm. Existing copies stay, and each member's that fit are added; end some. |

The trust anchor holds a mirror of the repository in memory for this, and reads the changes every 10 s, or every 0.1 cycle if that is shorter.
`federation revoke` of a member with 150,000 payloads took 1.05 to 1.25 s with the copies (three runs before v0.3.0, in a small lab on a shared 32-core machine).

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

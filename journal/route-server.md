# The route server

## Problem

A path through an exchange's route server lost its signatures, because no route server signed. A route server must also give each client the best
route that this client may have (RFC 7947 section 2.3), and the sender knew only the selected route: its queues, re-signs, prefix sets and drains all read that one.

## Per-client selection

| Option | Verdict |
|---|---|
| A table for each client | 300 million entries for 1,000 clients and 300,000 prefixes: 2.4 GB at eight bytes each. Not built. |
| ADD-PATH | Needs support in every client, and multiplies the signatures. Not built. |
| Store which route each client has, and select when another route changes | Sends no duplicate, but selects for up to 999 clients under the table's lock. Not built. |
| Select again at the dequeue, when the export refuses the selected route (kept) | The usual route costs nothing more. A client keeps one bit for each prefix on which it has an alternative. |

A change to a route that is not selected is queued for the clients that have an alternative or no route to that prefix. The price is a duplicate UPDATE when
their alternative stays the same.

An alternative is always sent whole, and its re-sign is queued as a change. So compact re-signs and their caches still read only selected routes, and the drain needed no new
state: it already counts every usable route, and waits for the changes that are queued for a peer that was sent the key. Clients without BGPsec are not queued for a re-sign.
The cost of a rollover with many signed alternatives was not measured.

## Attributes

- **Prepends on signed routes are ignored.** The client's signature covers its pCount. Raising the server's pCount instead would put the server's ASN on the path, and ASPA
  verification downstream would then need it in every client's provider list.
- **Transparency is a property of the route and the peer together.** The server's own prefixes would otherwise leave with an empty path.
- **The next-hop check rejects only another AS's client address.** Requiring the client's own address would reject IPv6 routes on an IPv4 session, and discard addresses.
- **`SERVER:CLIENT` is removed only beside "announce to none".** Operators tag routes with communities of that form.

## Speed and memory

`bench route-server`, one run each on a heavily loaded machine. The manual has the comparison with BIRD.

| Change | Effect |
|---|---|
| First version | 61 CPU s, 200 MB. A quarter of a profile during the announcements was under the table's lock, queueing alternatives for 1,000 senders. |
| Alternatives go through the change log | 41 CPU s, 197 MB (with heap profiling on). Later runs took 47 to 53 s, so part of that gain is noise. |
| Alternatives in a map, and equal blocks of the advertised sets shared | 150 MB. In the heap profile, set blocks fell from 59 to 10 MB and the maps took 5 MB. The two were not timed apart. |
| One scan for an export change that many peers share, then comparisons in parallel | A rule for all clients that matches nothing: over 150 s to 1.0 s. Not timed apart. |

Sharing blocks first applied to every router with 32 sessions. `bench customers` with 40 then took 1.22, 1.33 and 1.49 CPU s for its load, against 1.30, 1.15 and 1.32, perhaps
because a packed batch touches most blocks. It now applies only to clients.

The wrong guess was that BIRD would need gigabytes. With `secondary` and clients that read fast it needs 270 to 425 MB. Of Pathseal's 140 MB after the load, 21 are the
executable, 18 goroutine stacks, about 45 live heap, of which half is per session, and the rest the table and heap slack. Halving BIRD's 270 MB needs cheaper sessions.
During the load, the 32 large read buffers and their batches take 15 MB. With 8, the peak was 143 and 140 MB against 150 and 153, alternately on two seeds. That still misses
the target, and would shorten the batches of every router with more than eight busy sessions, so the limit stays.

The server still applies the policy and encodes for each client: about 160 ns per prefix and client. Writing the 5.6 GB to the sockets is less than a tenth of its profile, so encoding once for
clients with equal exports could gain up to ten times. It was not built, at a twelfth of BIRD's CPU time.

With 100 signing clients and 300,000 packed routes of one announcer, a variant of `bench customers` took 8.1 and 9.1 CPU s for the load and 0.46 and 0.52 s for the server's
key switch. An ordinary router took 8.3 and 7.8, and 0.53 and 0.52.

## Cost for other routers

CPU seconds before and after the commit that added the route server, alternately on three seeds:

| | Before | After |
|---|---|---|
| `bench ingest --only unsigned` | 0.474, 0.540, 0.555 | 0.476, 0.558, 0.563 |
| `bench customers --prefixes 50000 --customers 40 --merged`, load | 1.37, 1.13, 1.37 | 1.38, 1.14, 1.52 |
| The same, rollover | 0.41, 0.39, 0.52 | 0.36, 0.39, 0.49 |

## Peer groups and included files

A peer must be able to override its group with `false` or `[]`, which a decoded struct does not show. Pointer fields would have changed every reader of the settings, so the
loader lists the keys of each `[[peer]]` table in a second pass, only when a peer has a group. Included files are decoded one by one and not concatenated,
so that a file cannot continue the previous file's last table, and an error keeps its file and line.

## Figures (moved from the manual)

`pathseal bench route-server --bird` has 1,000 clients and about 440,000 unsigned routes to 300,000 prefixes. Each cell lists three seeds,
on each of which Pathseal ran before BIRD. The runs overlapped, on eight cores of a 32-core Intel Xeon that other work overloaded, so compare the CPU times.

| | Pathseal | BIRD 2.0.12 |
|---|---|---|
| All clients announce: elapsed, s | 36, 52, 37 | 893, 878, 887 |
| The same: CPU, s | 50, 51, 47 | 602, 596, 611 |
| The same: peak RSS, MB | 150, 156, 166 | 279, 276, 267 |
| The largest client leaves: elapsed, s | 1.0, 1.7, 1.4 | 26, 13, 14 |
| The same: CPU, s | 1.5, 1.6, 1.5 | 14.8, 12.9, 12.9 |
| The same: peak RSS, MB | 142, 140, 139 | 425, 412, 400 |

The target of half of BIRD's time is met. That of half its memory is met over the whole run, and **missed** while the clients first announce.

On that table, in one run, a reload took 0.6 s to add a client and 1.0 s to give all clients an export rule that matches no route. With a rule that
changes every route it took 44 s, during which the clients already get the new routes.

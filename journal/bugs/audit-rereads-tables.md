# The audit keeps reading the tables of a large lab

[A full-size run with BFD](../where-the-time-goes.md#bfd-at-full-size) showed it. Sessions kept ending, and the audit was stopped without a verdict.

**Cause.** Only a time limited the repetitions, and that grows with the lab: 12 minutes at full size, and then one more round. Each round dumped 9 billion routes and scanned all logs again.

**Fix.** The reads are limited to 2 billion routes, or three reads. The last waits for the recovery time, so a lasting difference is still a violation in a lab that has become quiet.
A first read with only transient differences is repeated without a scan.

**Test.** `TestTablesThatKeepChangingAreReadALimitedNumberOfTimes`.

**Left.** Load can still end a lab's BFD sessions. With 240 routers on eight cores of a machine with a load average of 600, one ended during an order, and the audit rightly failed.
Over a thousand ends began with that audit's dumps and other tests, and their table transfers kept the lab overloaded. The supervisors relay BFD at ordinary priority, which is the likely cause.
With the first end taken as a fault, that order had no violation, at a backlog of 109 s.

## Speed

A prefix's lookup was 28% of a profile with 60,000 prefixes. Logs and dumps follow the prefix files with gaps, and only a gap of one avoided the map. The lookup now first compares the next 64 keys.
The reader also assigns a route's fields instead of the whole struct. The two were measured together, in CPU seconds, in turn with their parent on a loaded machine, and with equal counts of checks.

| Lab | Before | After |
|---|---|---|
| 240 routers, 60,000 prefixes, `bench failures`: 59 million transitions | 31.1, 29.5, 25.9 | 24.8, 23.8, 22.3 |
| `small` with 1.5 million prefixes and two crashes: 20 million transitions, 36 million rows | 39.8, 32.9, 39.7 | 13.3, 13.6, 13.4 |

Not measured: a host starts with its longest logs, since one was eight times the mean, and a session searches only the faults of its two routers.

**Not built: skipping what an earlier audit has judged.** The format has no point at which a reader can resume, and decoding is a third of a pass. A later change can also have its cause before any chosen time,
so a failure would need a second, whole audit.

# The leader's index of reports, and the pace of probes

## Problem

An order at full size took 130 s, although the last re-sign came after 59 s ([the fourth run](where-the-time-goes.md#the-fourth-table)). The leader held the report server's mutex for 113 s.
From the second probe round on, each gate searched the report of every router: 3,134 gates times 3,134 binary searches, for each refresh. Each refresh also built the index of all answers again.

Two rules made failures worse. A set of awaited routers above 2,048 became all routers. And each router that joined an island renumbered its probes, which sent every cache the whole list and voided every router's answers.

## Options

| Option | Verdict |
|---|---|
| One probe for each order and island | Not built. A router would need the order's set of keys, and one stopped CA or retained route would hold all of them, so the probes for each key would have to stay as well. They were 9% of a router. |
| The listed answers in a map for each probe | Built first. `BenchmarkOrderEvidence` took 7.9 s, of which 3.7 s were cache misses in those maps. |
| **Bit sets of routers for each probe, updated from the reports that changed** | Chosen. A gate is about 15 operations on 57 words, and one scan of the watermarks. The messages are unchanged. |
| Followers merge the reports | Not built. It is what the leader's target of 0.3 CPU s for one emergency needs, since about 15,000 requests reach it. |

A joiner's watermark now counts only from the version of the probes that has its new island's. The digest of its cache's assignment includes that version, so the cache repeats the report even if the router left and returned between two polls.
A cache of v0.4.0 does not, and then its next report does. The awaited sets have no limit, since a bit set takes 450 bytes.

`BenchmarkOrderEvidence`, on a loaded machine: 37.5 and 25.6 s before, 9.9 and 8.7 s with the maps, 4.9 s with the sets.

## The pace

Each row is one order at full size, without the changes to views and caches.

| Build | Last re-sign, s | Last revocation, s | What limited it |
|---|---|---|---|
| Before | 59 | 130 | The mutex |
| Bit sets, and all pauses a quarter as long | not recorded; 76 | 125; 136 | Still the mutex: evidence took 9 s. The reports were now refreshed every 3 ms, and each refresh visited every probe and waiter. |
| Without those visits | **197** | **232** | One host had lost half of its cores. Three passes a second took the rest, and its re-signs have the lowest priority. |

**The wrong guess was that cheaper passes could simply be more frequent.** A router answers zero only when its queue of re-signs is empty, so in an order nearly all keys drain together, after the last re-sign.
Only the last report of each router opens a gate. So the pauses are long again, up to 3 s, and end early at three points:

- A router checks its slowest probe ten times in a pause, and makes a pass when that has drained.
- A cache forwards a report at once if it leaves no probe pending. Such a report is one watermark.
- New views alone cause two batches a second after a burst of eight, since they now change every second.

A pass also became cheaper. It reads a key's sessions only until the key has drained in that probe round, and nothing sorts or copies a list that is already sorted.

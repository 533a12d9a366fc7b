# Dashboard and key report

**Problem.** The page showed healthy figures that it did not have: totals over the daemons that happened to answer, a
looking-glass result from before a rollover, and the last snapshot for 121 s while its server was paused.

| Decision | Alternative | Why |
|---|---|---|
| Each daemon is queried in the background, and a snapshot waits one second | One round over all daemons per snapshot | One paused daemon made every snapshot take 5 s, so the page could not tell a slow fabric from a stalled server within seconds. At 2,000 daemons the CAs were also read only every 4.5 s, too rarely for a drain. |
| One poller for the snapshot and all three query forms; a result without a recent answer is removed | Label each result with its time | A revoked key must not stay on screen as verified. |
| Update the DOM in place, with keyed rows that move around the focused one | Replace each changed row | Every row has an age, so every row changed in every refresh and lost focus and selection. |
| `health` fails on a critical alarm, except with `--wait` | Always | The deployment guide waits for one router before its peer exists. |

**Key report.** A key whose activation was lost counts from its earliest possible time. Below the limit that is a
proof, and above it the verdict is `unknown`, not `exceeded`.

**Wrong guess.** The first version of the report's test wiped a CA after 8 rollovers and expected a gap. The report was
compliant and complete, because the repository's record still had every key. The test now requires the complete history in that
case, and a gap after 20 further rollovers.

**On a running `norrland` lab** (1,994 daemons, 20,000 prefixes, one loaded machine, one run): first page after 1.6 s, all 1,700
routers after 2.9 s, looking glass 0.2 s, search by SKI 0.2 s; a snapshot is 1.9 MB and took 0.2 s. It showed four drains live.
That use found one fault: the delivery of a first key was listed with a revocation time. On 16 hosts with 950,000 prefixes,
`key show` took 1.7 s and `key report` 0.4 s.

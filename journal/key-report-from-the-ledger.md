# The key report from the ledger

## Problem

The report asked each listed CA for its own history and its own limit. It was `compliant` with a member absent, after a
restore had lost an emergency, and after an edit of the log.

## Decisions

- The command reads one folded summary and evaluates it. Reading the entries would mean folding them, which takes 2.6 s
  for ten years at a replica's start.
- Where the repository has witnessed something, it overrides the member's word: an emergency ends no earlier than its key left the views.
- A key without an activation counts from its publication. Up to 30 days it cannot have exceeded the limit, so it passes as a
  standby. Calling every such key `unknown` would fail the report between a publication and the CA's entry.
- An unfinished emergency ends with its key or its enrolment. Otherwise one lost CA would fail every later period.
- An emergency whose router could not be told to stop stays `compliant`, with a note. The limit is about the routers that accept
  the key, and a stolen router can never be told.

## Speed

Ten years, 88,972 rows, the whole command, on a loaded machine (so differences below 0.2 s are noise):

| Step | Text | CSV | JSON |
|---|---|---|---|
| First version | 1.6 s | 2.1 s | 2.0 s |
| No regular expression and no escaping for plain cells | 1.9 s | 1.3 s | 1.8 s |
| Keys encoded in parallel parts; own column alignment instead of `text/tabwriter` | 1.0 s | 0.9 s | 1.8 s |
| No indentation above 4 MiB | 1.0-1.2 s | 0.9-1.3 s | 1.2-1.3 s |

In the second row the read took 0.55-1.3 s, the evaluation 0.02-0.06 s, and the output 0.6-0.8 s (text), 0.2-0.3 s (CSV)
and 0.8-1.4 s (JSON). The third row's gain for CSV is the parallel encoding alone; the rest of that for text is the alignment.
A hand-written codec for keys was not tried: it would silently omit any field that is added later.

## Recoveries

A report after `repo recover` could lack keys and still be compliant: a revoked member's CA, one that is down and one that lost its disk
restore nothing. Each jump of the ledger's position now gives a `missing` row, for good. A marker by which each CA confirms its
restoration was rejected: a CA whose copy was behind would confirm what it never saw.

## The rules in full (moved from the manual)

| Case | Verdict |
|---|---|
| An unfinished emergency | `unknown` in every period from its start; `exceeded` if the key was valid after the hour |
| A key without a recorded start or end | `unknown` |
| A key to which its CA has seen a restored router return | It counts until it left the views. Above 30 days it is `unknown`, or `exceeded` if the router still had it then. |
| A key whose activation time was lost | It counts from the earliest possible time, and its predecessor until it left the views. Either is `unknown` if only that puts it above 30 days. |
| A member's revocation under v0.2.0, whose time was not recorded | The row spans the period in which it can have been, and is `unknown` above an hour. The revoked enrolment's history is `missing`. |
| An emergency from before the ledger whose end was not recorded | It counts until the latest possible time, and is `unknown` above an hour, unless its key was valid that long. |
| A key that was published for more than 30 days without an activation | `unknown` |

An emergency's note says if the router could not be told to stop signing. That leaves the verdict unchanged, since the other
routers refuse the key.

A key leaves the views with its revocation record, even if its certificate stays published.
The repository witnesses publications and revocations. Activations and the end of an emergency rollover are the member's
word, which it cannot change later. So are the rows marked as imported, which come from its event log of an earlier release.

A key that the federation revoked, alone or with its member, before its activation was recorded counts from its publication, even if it was only a standby.
So does a key that was revoked after its offer to the router, unless the router confirms the switch later. If an emergency moves to a standby CA, its
row names the key in use at its first request, and every key that the router has used since has the cause `emergency`.
A recovery gives a `missing` row for the period whose entries it may have lost, because nothing proves that
the CAs have restored them all. A report that overlaps that period is not compliant.

## Figures (moved from the manual)

Over ten years of 595 routers (441,500 entries, 88,972 rows), the whole command takes 1.0-1.2 s as text, 0.9-1.3 s as CSV and
1.2-1.3 s as JSON. With `GOMAXPROCS=2` it takes 1.0-1.4 s. These are means of three commands, in three runs from before v0.3.0 (one with
`GOMAXPROCS=2`), with five replicas on a fully loaded 32-core AMD EPYC machine. JSON above 4 MiB is not indented.

    go test ./internal/repo -run '^$' -bench KeyReportCommand -benchtime 3x -count 3

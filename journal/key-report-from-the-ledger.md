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

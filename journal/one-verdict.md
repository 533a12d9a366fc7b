# One verdict for `health` and the dashboard

## Problem

The page computed its own verdict in JavaScript, from alarms, key ages, view states and session counts. An overdue key was critical
there and a warning in `health`; a daemon that was not ready was the reverse.

## Options

| Option | Result |
|---|---|
| Align the two sets of rules | Rejected: they would drift again. |
| Only the daemons' alarms | Rejected: a member may not read a replica's health, so with its CA not listed an overdue key was "Healthy". |
| The daemons' alarms and the ledger's summary, in the package `health` | Chosen. Stale views and closed sessions already had alarms, so the page's rules were deleted. |

The cost is that the key, emergency and freeze conditions exist in the replica, on its state, and in the client, on a summary.
Both use the ledger's constants, and the replica's text wins when both raise a code.

## Found on the way

- The client kept the first replica that had answered. When that one was paused, each read used up its 5 s on it and never
  searched for another. A known replica now gets 2 s to give its position.
- The key search waited for every router and the key's CA. The page now shows the ledger's answer first.

With 1,700 synthetic routers a snapshot has 1.3 MB, and the table appears 0.25-0.33 s after navigation (three loads).

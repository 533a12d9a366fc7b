# A cache on a slow link never got its snapshot

Bug 177. A model tester found it. At 240 kbit/s a snapshot needed six minutes, and the replica ended every attempt after five.

## Cause

One write deadline covered the whole response.

## Fix

For a client with a certificate, the deadline applies to each write. An anonymous client keeps the five minutes, because it occupies one of
a limited number of downloads.

## Tests

`TestOnlyAnAnonymousDownloadTimesOutWhileItProgresses` failed before the fix.

## Cost

A member's slow client keeps one earlier state in a replica's memory for longer.

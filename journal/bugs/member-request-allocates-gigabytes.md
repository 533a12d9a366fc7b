# A refused request of 4 MB allocated 1.9 GB

Bug 23. A model tester found it with 1,390,000 empty ledger entries in one request.

## Cause

Counts were checked after the whole JSON was decoded.

## Fix

A replica refuses any array above 16,384 elements before it decodes a ledger, report, trust or router list request, and decodes one input
with that many elements per network at a time. A limit in each type's own decoder would have missed the next new field.

The bodies of the requests in progress of one role of a member are limited to 96 MiB per replica, so that its caches cannot keep its CA from revoking.
Nested arrays below the limit still decode to many times their size, one input at a time.

## Tests

`TestLongArrayIsRefusedBeforeItIsDecoded` covers the new function. In the script `member-request-allocates-gigabytes`, peak memory grows by
19 MiB. `TestConcurrentRequestsOfOneRoleRefuseNoOtherCaller` covers the limit on bodies, and `TestSharedMuxRefusesALongArray` the server's
use of the function. The last two fail without their part of the fix.

## Cost

An input with 16,384 commas or more is parsed twice more; not measured.

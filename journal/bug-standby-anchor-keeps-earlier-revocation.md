# A trust anchor without the lease keeps an earlier revocation to itself

Bug 345, open. A model tester found it as the remainder of [bug 338](bug-standby-member-revocation-resets-start.md): the row counts from
the repeated `federation revoke` until the host of the first one takes over again.

Cause: the first command's time is only in a file on that host, and the repository takes a CA's entries only under the lease.

Why it stays open: while that host is down, the other nodes have the same inputs as after a single command, so no report can differ.
Once it is back, a fix needs a write by a CA without the lease, which is the fence against outdated hosts. That was not tried.
`ca takeover` at that host corrects the row.

Test: `knownissues/scripts/standby-anchor-keeps-earlier-revocation`, expected to fail.

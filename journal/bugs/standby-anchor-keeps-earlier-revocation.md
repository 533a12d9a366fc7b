# A trust anchor without the lease kept an earlier revocation to itself

Bug 345. A model tester found it as the remainder of [bug 338](standby-member-revocation-resets-start.md): the row counted from
the repeated `federation revoke` until the host of the first one took over again.

Cause: the first command's time is only in a file on that host, and the repository took a CA's entries only under the lease.

Fix: a standby appends the entries that satisfy `IsEarlierRevocationRequest`, and the repository takes those without the lease. They
concern an enrolment that is revoked already, so an outdated host still decides nothing. A request with any other entry is refused whole.

While that host is down, the other nodes have the same inputs as after a single command, so no report can differ.

Test: `TestStandbyAnchorRecordsOnlyItsEarlierRevocationRequest`. Cost: one exception to the lease's fence.

# A delayed revocation of a member was reported as instant during the upgrade

Bug 339. A model tester found it: with the trust anchor on v0.2.0 and down for 15 s, the row of a `federation revoke` had 0 s.

Cause: the report took the only recorded time for both the command and the publication. That happened in three ways.

| Release v0.2.0 runs | Missing time | Fix |
|---|---|---|
| the trust anchor | the command | The row starts at the enrolment, as an upper bound. |
| one replica | the publication | The row ends at the ledger's start or the next enrolment, as an upper bound. |
| the command | the command | The trust anchor derives it from the request's `issued_until`. |

Tests: `TestMemberRevocationWithoutARequestCountsFromTheEnrolment`, `TestMemberRevocationWithoutAPublicationLastsUntilTheLedgerStarts` and
`TestRevocationStartsAtTheFirstCommandOfAnyHost`.

Cost: in the first two cases a prompt revocation is also `unknown` if its bound exceeds an hour, in every period that the row overlaps.

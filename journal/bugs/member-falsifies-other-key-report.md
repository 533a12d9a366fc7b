# A member could add a row about another member to the key report

Bug 22. A model tester found it. A CA appended an emergency of its own whose `asn` and `actor` named another member. The federation's report
showed an `exceeded` row for that member.

## Cause

Admission checked `member`, but not `asn` or a CA's `actor`.

## Fix

Appended entries pass through `selectEntryASN`, as in [bug 21](member-marks-other-stolen-key-retired.md), so the row names the writer's
member. An actor of another member is replaced by the writer. Neither refuses the entry, because it may be a revocation. A CA may still name
an operator of the federation, as it must for a quarantine that follows the federation's revocation.

## Tests

`TestLedgerOmitsAnEntrysASNThatItsMemberLacks` and `TestMemberCannotNameAnotherMembersOperatorAsActor` failed before the fix. The script
passes.

## Cost

Imported history of an ASN that the member returned before the import is reported under the member's own ASN. Entries that an earlier
release stored keep their ASN.

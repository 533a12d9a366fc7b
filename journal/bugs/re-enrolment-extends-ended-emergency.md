# A new enrolment turned an ended emergency into an exceeded one

Bug 143. A model tester found it. The member's revocation ended an emergency within its hour. After the member enrolled again, the row was
`exceeded`.

## Cause

The new CA records the finish of every open emergency at its own start, and the report preferred a finish to the enrolment's end.

## Fix

The report takes the enrolment's end if it lies between the request and the finish. That also corrects stored ledgers, which a change in the
CA would not.

## Tests

`TestFinishAfterTheMembersRevocationExtendsNoEmergency` failed before the fix. The tester's script passes.

## Cost

None.

# A later order hides an unfinished one

A model tester found it. `rollover status --all` showed every member done, while an earlier order for a member with a stopped CA had keys left.

**Cause.** A query without an ID described only the last order.

**Fix.** Its answer also has each earlier order with keys left, in `earlier_unfinished`, and the command prints them.

**Test.** `TestProgressOfTheLastOrderIncludesEarlierOnesWithKeysLeft`.

**Cost.** One more optional field.

# Bug 368: a router deleted another router's nexthop groups

A model tester found it with tables 1024 and 2048 in one namespace; 8d20c4c shows it too.

**Cause.** An object's ID holds only the table's low octet, so each router took the other's groups for its own leftovers.

**Fix.** The cleanup keeps each group that a route of another table uses.

**Test.** `TestCleanupKeepsTheGroupsOfATableWithTheSameLowOctet`, and the tester's script.

**Cost.** A cleanup that finds leftovers reads the kernel's routes once more, and writes none meanwhile.

# A returning CA withdrew its successor's later ROAs

Bug 232. A model tester found it. Their routes became origin-invalid. It was a regression from the fix of bug 186.

**Cause.** The last holder of an earlier epoch always applied its own files.

**Fix.** The member record holds the latest epoch in which an active CA applied its files, by a reload or a restart. The returning holder
applies its own only if that is not after its epoch, and otherwise keeps the published set with `config_differs`.

**Test.** `TestCAThatTakesTheLeaseBackKeepsTheROAsOfALaterReload`. It fails
without the fix, and so does the tester's script.

**Cost.** The optional field `config_epoch` in the member record, and one write of the record at an epoch's first reload.

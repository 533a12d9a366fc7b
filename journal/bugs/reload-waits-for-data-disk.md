# A reload could wait for the data disk

Bug 299, found by a model tester in the code. A hung mount was not reproduced.

**Cause.** `Validate`, which every reload runs, called `stat` on `data_directory`.

**Fix.** Only a start and `config check` do.

**Test.** `TestValidateDoesNotReadTheDataDirectory`.

**Cost.** None.

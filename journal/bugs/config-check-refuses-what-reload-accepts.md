# `config check` refused what a reload accepted

A model tester found it. After the federation had removed a member's prefix, `config check` refused the ROA for it, and a reload accepted it.

**Cause.** Only a reload knew which ROAs the previous load had.

**Fix.** Every load reads the applied version from the data directory. No cost.

**Test.** `TestROAOfARemovedPrefixBlocksNoReload`.

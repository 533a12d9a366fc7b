# `ca apply-config` withdrew the ROAs of a blank roa_file

Found by a model tester.

**Symptom.** A CA started with a blank `roa_file` and raised `config_differs`, which recommends `ca apply-config`. That command withdrew all of the file's ROAs, and a neighbour dropped a route.

**Cause.** Only a reload checked for the blank file.

**Fix.** `ca apply-config` is refused until a reload has read a file with content. The new alarm `roa_file_blank` names the file, and `config_differs` no longer lists its ROAs as withdrawals.

**Test.** `TestApplyConfigIsRefusedAfterAStartWithABlankROAFile`.

**Cost.** None.

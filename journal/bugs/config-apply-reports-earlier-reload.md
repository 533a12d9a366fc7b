# `config apply` reported the result of an earlier reload

Found by a model tester.

**Symptom.** It printed "Reloaded" for a file that the daemon refused 20 s later.

**Cause.** It accepted any result file that appeared after its signal.

**Fix.** The result has its reload's start time, and the command skips one from before its signal. Results are written in order.

**Test.** `TestSignalReloadIgnoresTheResultOfAnEarlierReload`.

**Cost.** The new field `started_at` in `reload-result.json`.

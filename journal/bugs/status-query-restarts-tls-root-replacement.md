# Following a finished replacement of the TLS root started another

Found by a model tester.

**Symptom.** `federation replace-tls-root`, run once more after `--finish`, began a replacement that no command cancels.

**Cause.** One command both started and followed a replacement.

**Fix.** After a finished replacement, it exits with 2 unless it has `--start`.

**Test.** `TestTLSRootIsNotRetiredWhileAJoinedHolderDependsOnIt`.

**Cost.** A script for a second replacement needs the flag.

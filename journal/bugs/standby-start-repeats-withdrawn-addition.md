# A standby's start repeated an addition that a command had withdrawn

Found by a model tester. The cause, fix and tests are those of [a start with a rewritten file](rewritten-roa-file-revives-old-removal.md).

# Enrolling an external router named a command that does not exist

Bug 252. A model tester found it: `ca enrol-router --external` gave `pathseal key enrol` as the next step.

Cause: the text names the wrong command group. Fix: it names `pathseal rollover enrol`. The other commands that messages name all exist.

Test: `TestExternalEnrolmentNamesAnExistingCommand`. Cost: none.

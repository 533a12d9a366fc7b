# A refused restore left the wrong configuration

Bug 291. A model tester found it: after `ca restore` of another CA's backup was refused, the correct backup was refused too.

Cause: the command wrote `ca.toml` before it checked the key.

Fix: it removes a configuration that it has created if the keys cannot be restored.

Test: `TestRefusedRestoreChangesNoFile`. Cost: none.

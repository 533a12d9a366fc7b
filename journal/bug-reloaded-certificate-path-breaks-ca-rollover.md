# Open bug: reloaded-certificate-path-breaks-ca-rollover

Bug 160. A model tester found it. It is open, and no fix has been tried.

`ca rollover` after a reload of `certificate_file` leaves a CA that cannot start.

Cause, as the tester read the code: ca/run.go:89 gives the key ring the settings of the start, and the reload updates only the issuer
(`setStored`). `selectFixedSettings` also omits `KeyFile`, which the manual marks as not reloadable.

The expected-failure test is [its script](../knownissues/scripts/reloaded-certificate-path-breaks-ca-rollover).

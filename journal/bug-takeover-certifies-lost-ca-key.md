# A takeover certified the CA key of a lost rollover

Bug 392, a regression of 360 and 363. A model tester found it: a restore lost a change of prefixes and a member's rollover, which the member
repeated. The standby's takeover then ended the current key.

Cause: the standby's certificate had inherited a later notBefore, which `listLostRollovers` took for a `certify --replace`.

Fix: the certificate must also have been issued after the ledger's certification of the current key.

Test: `TestCertificateOfLostRolloverDoesNotReplaceLaterKey`. Cost: a `certify --replace` that another rollover overtakes must be repeated.

Until the member repeats its rollover, a takeover still returns it to the lost key: the standby's ledger copy ends the earlier one.
Its routes are not valid while its CA is down. That stays open, as `knownissues/scripts/takeover-returns-to-lost-ca-key`.

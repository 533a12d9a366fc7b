# A takeover certified the CA key of a lost rollover

Bug 392, a regression of 360 and 363. A model tester found it: a restore lost a change of prefixes and a member's rollover, which the member
repeated. The standby's takeover then ended the current key.

Cause: the standby's certificate had inherited a later notBefore, which `listLostRollovers` took for a `certify --replace`.

Fix: the certificate must also have been issued after the ledger's certification of the current key.

Test: `TestCertificateOfLostRolloverDoesNotReplaceLaterKey`. Cost: a `certify --replace` that another rollover overtakes must be repeated.

Until the member repeats its rollover, a takeover still returns it to the lost key: the standby's ledger copy ends the earlier one.
Its routes are not valid while its CA is down. That stays open, as `knownissues/scripts/takeover-returns-to-lost-ca-key`.

Failed attempt: the takeover restored no `ca_key_replaced`, and ignored the `.revoked` file of a published key. That script passed, but those of
363 and 398 failed: after a recovery without the active host, a member that had destroyed its first key stayed at `ca_not_certified`.
The attempt also keeps a key certified whose revocation was acknowledged, perhaps after a leak. The recovered repository has the member's objects
only under that key, so no trust anchor can both end it and keep the routes valid without the member's CA. The attempt was undone.

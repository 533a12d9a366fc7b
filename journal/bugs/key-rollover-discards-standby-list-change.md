# Bug 420: a CA key rollover discards a standby's change of a member's ASNs

Fixed in part; the remainder of [bug 371](standby-list-change-is-lost.md). A model tester found it: `federation certify --replace --additional-asn`
succeeded in a standby's directory, and the member ran `ca rollover`. After the takeover, its certificate lacked the ASN, with no alarm.

**Cause.** `rebaseChangedList` and `rebaseKeptLists` skip a certificate for an ended key, and `storeRolledCertificates` moves it to a `.revoked` file.

**Fix.** A certificate for a replaced key of the current enrolment supplies each list and the expiry that it has set later than the published one,
in a running standby and at a takeover. A revoked or earlier enrolment supplies nothing.

**Tests.** `TestTakeoverMergesUnpublishedChangeOfReplacedKey` and `TestStandbyAnchorKeepsItsASNChangeThroughRolloverInNewEpoch`. **Cost.** None.

**Open.** The fix fails if the active host changes the other list between the standby's command and the rollover. A serial number holds the lists' ages,
and a successor's must be the hash by which every release tells it from the current certificate. So both of its lists count as set at its notBefore.
Preferring the earlier list regardless would certify resources that the federation has withdrawn; keeping the ages needs another format.
`knownissues/scripts/key-rollover-discards-standby-list-change` now has that change of prefixes, and passes without the rollover.

# Bug 420: a CA key rollover discards a standby's change of a member's ASNs

Open; the remainder of [bug 371](bug-standby-list-change-is-lost.md). A model tester found it: `federation certify --replace --additional-asn`
succeeded in a standby's directory, and the member ran `ca rollover`. After the takeover, its certificate lacked the ASN, with no alarm.

**Cause.** `rebaseChangedList` and `rebaseKeptLists` skip a certificate for an ended key, and `storeRolledCertificates` moves it to a `.revoked` file.

**No fix was attempted.** A fix must merge the later lists of the unpublished certificate into its successor, both in a running standby and
at a takeover, and must tell a rollover from a revocation or a new enrolment. An error there would certify resources that the federation has
withdrawn, and no time was left to test such a change.

**Test.** `knownissues/scripts/key-rollover-discards-standby-list-change`, an expected failure. It passes with `--control`, which omits the rollover.

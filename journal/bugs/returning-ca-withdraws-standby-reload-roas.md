# A returning CA withdrew the ROAs of a standby's reload

Bug 287, found by a model tester. After a recovery, the last holder withdrew a ROA that its successor had accepted as a standby. Conversely,
a reload that changed nothing kept it from restoring its own.

**Cause.** `config_epoch` followed reloads and restarts of the active CA, and not changes.

**Fix.** It is set when the configured ROAs replace other published ones, when a reload changes the routers, and when a start changes a
router's ASN.

**Test.** `TestTakeoverReportsAROAChangeOnlyForAStandbysReload`, `TestCAThatTakesTheLeaseBackIgnoresAnUnchangedReloadAndRestart`.

**Cost.** Every start parses the published ROAs once more, as a takeover did.

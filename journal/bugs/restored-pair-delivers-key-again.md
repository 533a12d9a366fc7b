# A CA and its router were restored together, and a key was delivered again

Bug 59, found by a model tester.

**How it showed.** During a repository outage the CA delivered its standby. Both disks were then restored from before that, and the
next emergency switched to the same key.

**Cause.** The router's history confirmed that it had never held the standby, but that history was restored too.

**Fix.** The router reports when its process started, and the CA stores that. At the CA's start, the history confirms an undelivered key
only if the router is still the same process. Otherwise the standby is exposed and replaced.

**Options.** Replacing the standby at every start of the CA would cost each restart a new key for every router.

**Test.** `TestStandbyIsReplacedIfTheRouterHasRestartedWithItsCA`.

**Cost.** A router that restarts while its CA is down gets a new standby, so an emergency right afterwards stages for up to 0.1 cycle.
The key status has the optional field `started_at`, and the state `router_started_at`. Routers and CA disks of earlier
releases lack them and are trusted as before. A snapshot that includes the router's memory is not detected.

**Later.** That cost was too high: after a power cut, or `lab down` and `lab up`, every standby was revoked (8 of 8 runs).
The repository cannot witness a delivery during its own outage, and to it a power cut looks the same. Waiting for its acknowledgement
before each delivery would stop emergencies in an outage. A mark of a clean stop does not survive a power cut.
The CA now rewrites `undelivered.stamp` before each delivery and stores that file's change time, which a copy cannot keep, beside the list of
undelivered keys. If the two agree, the state is not a restored file and the standby stays. A block-level snapshot keeps the change time, so it
is recognized only if the repository has a later record. Test: `TestStandbyKeySurvivesARestartWithItsRouterUnlessTheDiskIsACopy`.

After such a restore every disk is bit for bit that of a power cut before the delivery, so no rule can replace the standby in one case and keep it
in the other. That was first listed as having no fix.

**The remainder.** The CA need not tell the two apart. The standby is published and valid whether or not it is delivered, so a second delivery gives
a thief nothing. The harm is an emergency that leaves it valid. A standby that only the stamp vouches for now has `may_be_exposed`.
A scheduled rollover uses it as before. An emergency also switches to it, so it needs no leader to revoke the old key. Once the repository has
acknowledged that, a second emergency replaces it, and `--wait` follows both. The second has the first one's suspicion, so the key report's hour does not start again. An emergency that does not reach the router revokes it directly.

| Option | Why not |
|---|---|
| Replace the standby after each joint restart, or each boot | The fault of 8 in 8 runs above. A volume can also be rolled back without a boot. |
| Record each delivery with a majority first | One more serial fsync in every emergency, no switch during an outage, and no help if the replicas are restored too. |
| Treat that emergency as `--all-keys` | It would need a leader to keep the routes signed. |

**Cost.** The first emergency after a power cut re-signs twice, unless a scheduled rollover has come first, and the second key is staged as
briefly as with `--all-keys`. A snapshot that includes the router's memory is still not detected.

**Tests.** `disk-snapshots-deliver-key-again`, and three tests in `restored_pair_test.go`.

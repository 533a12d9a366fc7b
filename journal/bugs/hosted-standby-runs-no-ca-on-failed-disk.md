# A hosting process with a full or hung disk ran no CA after its takeover

Found by a model tester.

**Symptom.** The standby took the lease and kept it, and every hosted member's emergency failed.

**Cause.** A CA's start required its data directory, which a standby has never created, and waited for that without a timeout.

**Fix.** The creation has the timeout of any write, the CA starts without it, and each save tries again. See also [the read-only standby](read-only-standby-exits-at-takeover.md).

**Test.** `TestHostingProcessThatCannotCreateDataDirectoriesCarriesOutAnEmergency`.

**Cost.** None.

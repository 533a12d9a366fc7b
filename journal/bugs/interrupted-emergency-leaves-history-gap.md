# An interrupted emergency left a false gap in the key history

Found in a run of the scenarios: `TestAcceptedEmergencyAndHistorySurviveTheLossOfTheCA` failed with 2 and 3 of 24 seeds at two commits.

**Symptom.** The history called the time before a key's activation incomplete, although it had that key, its predecessor and the emergency.

**Cause.** The CA was lost after it had delivered the emergency's new key. Its successor replaced that key too, so no rollover named it as its new key.

**Fix.** A key that was activated during an emergency, and revoked by it, belongs to that emergency.

**Test.** `TestKeyThatAnEmergencyHasActivatedAndRevokedIsNoGap`.

**Cost.** None.

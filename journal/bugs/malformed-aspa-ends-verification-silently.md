# One RTR error ended ASPA verification for good

A model tester found it. After one malformed ASPA PDU, the router used RTR version 1 and advertised leaks, without an alarm, also after the record was corrected.
It did the same after "No Data Available" and a closed connection, and took version 0, without router keys, after a refusal that a version 1 cache sent in version 0.

**Cause.** The client guessed a lower version from errors, and each later session inherited that version until a Cache Reset.

**Fix.** A version to which an error has led is not inherited: each connection offers the latest first. Unless the cache has refused that version, the session also ends after 5 seconds for another offer,
and then after twice as long each time, up to 10 minutes. The previous serial is kept, so a refused offer costs no full transfer. No refusal skips a version, and "No Data Available" confirms the version that it has.
The alarm `rtr_version_lowered` is raised while an error hides ASPAs or keys that the cache has served.

Staying on version 2 after a malformed ASPA was the other option. The cache's ROAs and router keys would then go stale because of one record.

**Test.** `TestClientReturnsToTheLatestVersionAfterAnError`, `TestClientKeepsTheVersionOfNoDataAvailable` and `TestClientOffersVersionOneAfterARefusalInVersionZero` fail without the fix. `TestLoweredVersionIsReported` covers the alarm's input.

**Cost.** A cache that closes the connection on version 2 sees two more connections every 10 minutes. One with an earlier draft's ASPA PDU also starts a full transfer then, and raises the alarm.

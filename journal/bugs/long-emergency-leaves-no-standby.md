# A long emergency left its router without a standby

Found by a model review of the change that publishes an emergency's next standby with its revocation. A hung router held the drain, the repository then lost its leader,
and a second emergency followed. It waited in `publish` without a deadline, and the router went on signing with the compromised key. With a published standby it had switched at the end of its stage.

**Cause.** The standby waited for the whole drain, which can take five minutes. The first version had a timer of 0.005 cycle, at most 3 s. That was removed because it expired
in drains without faults: after 15 ms in tests, and within the 3.5 s of the worst key at full size.

**Fix.** The timer is back, as 10 s with any cycle. For that long, an emergency still has no standby.

**Test.** The case `timeout` of `TestEmergencyDefersTheNextStandbyUntilItsRevocationATimeoutOrAnotherRequest`.

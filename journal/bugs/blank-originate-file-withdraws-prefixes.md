# A blank originate_file withdrew all own prefixes at a restart

Bug 81, found by a model tester.

**Symptom.** 100 of 100 prefixes were withdrawn, and `health` showed no alarm.

**Cause.** A start only logged the blank file.

**Fix.** The router stores the last list, uses it if the file is blank at a start, and raises `originate_file_blank`. Refusing
the start was rejected, because it stops the transit routes too. Without a copy it raises the same alarm.

**Test.** `TestStartWithABlankOriginateFileKeepsTheLastPrefixes`.

**Cost.** The new file `originate-file.v1`, written when the list changes.

**What remains.** Without a copy the prefixes are withdrawn: [the script](../../knownissues/scripts/blank-originate-file-without-copy). No router can avoid that.
v0.2.0 was run with each of two different prefixes and with a blank file, and left three identical data directories. Once the file is blank, the next
start has the same input in all three cases: peers need not return a router's own routes, a ROA says only what may be originated, and the transition log is optional.
So whatever it advertises is wrong in at least two of them. Withholding End-of-RIB would only postpone the withdrawal until the peers' retention ends.

**Attempt.** A build refused such a restart. In the script it then opened no session, so its peers get neither its prefixes nor its transit routes. The change was dropped.

**Review.** A second model agreed with the argument. Since upgrades start from v0.3.0, which writes the copy, the case now needs a blank file and a lost data directory together.
The review found that the loss was silent, although the manual promised the alarm: `TestStartWithABlankOriginateFileAndNoCopyRaisesTheAlarm`.

**BIRD in the seat.** With `--bird`, BIRD 2.0 restarts gracefully with the blank list as its static routes, and the customer loses the prefix too. BIRD keeps no copy, so it needs only the blank file.
The case is therefore listed with the limits of graceful restart.

# The upgrade shut down an enabled peer

Bug 248, found by a model tester. The fix of [bug 102](naming-peer-lifts-shutdown.md) caused it.

**Symptom.** Under an earlier release, a peer was shut down under its default name, then named and enabled. The upgrade shut it down again.

**Cause.** Earlier releases left the entry under the default name in `peer-states.json`, and the new release matched that name with the
peer's address.

**Fix.** An entry without an address applies only by name. It is discarded if its name is the address of a peer with another name.
Discarding every unmatched entry was rejected: a peer that is absent from the file during the upgrade would lose its shutdown.

**Test.** `TestOrphanedRecordOfAnEarlierReleaseDoesNotShutDownAPeer`.

**Cost.** Naming a shut-down peer in the very restart that upgrades the router lifts its shutdown, as in the earlier releases. Their file
does not distinguish that case from this one.

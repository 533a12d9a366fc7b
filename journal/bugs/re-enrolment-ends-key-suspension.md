# A new enrolment ended a suspension, forgot a router or quarantined it

Bug 115, found by a model tester.

**How it showed.** After a member had enrolled again, a router whose key replacement was suspended got a key. A router that the file
lacked was forgotten, and was quarantined without a request once the file listed it.

**Cause.** The CA kept only the quarantine from the earlier enrolment's state. The forgotten router left the member record, and revoked
serials without a record count as a quarantine.

**Fix.** The suspension and the router's enrolment carry over too. A listed router does not inherit the earlier enrolment's `asn`.

**Options.** A ledger entry for the suspension would need a new kind of entry, and so a change of the replicated format.

**Test.** `TestNewEnrolmentKeepsARoutersSuspensionAndSettings`. The tester's three scripts pass.

**Cost.** A router that an intruder added to the record raises `router_not_configured` until it is decommissioned.
At first it also stayed enrolled, which was [bug 251](re-enrolment-restores-intruders-routers.md).

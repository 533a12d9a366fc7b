# A new enrolment restored an intruder's routers

Bug 251, found by a model tester. The fix of [bug 115](re-enrolment-ends-key-suspension.md) caused it.

**Symptom.** An intruder enrolled 1,023 routers. After the member had enrolled again with a clean file, another member's drain waited for
them, and a router list with one more router was refused.

**Cause.** Every router in the revoked enrolment's record stayed enrolled.

**Fix.** Such a router is marked as unconfirmed until a configuration lists it. Meanwhile it keeps its state and raises
`router_not_configured`, but gets no key and is not in the router list. Forgetting it would bring back bug 115, and decommissioning it
would withhold its key once the file lists it.

**Test.** `TestUnlistedRouterOfAnEarlierEnrolmentIsNotEnrolledUntilItIsConfigured`.

**Cost.** The state and the record gain the optional field `unconfirmed`. The intruder's entries stay in them, and in the alarm, until each
is decommissioned. No rollover waits for a real router that the file lacks.

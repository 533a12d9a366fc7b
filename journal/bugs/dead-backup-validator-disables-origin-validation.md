# A dead backup validator disabled origin validation

Bug 184. A model tester found it. It was a regression from the fix of bug 96: a router without BGPsec that had two keyless validators as
`[[cache]]` rejected no origin while one was down from the start.

**Cause.** A standard cache that had never answered always counted as a future view.

**Fix.** In a router without BGPsec it counts as a backup of a `[[cache]]` that has answered without keys, and raises `roa_source_failed`.
Beside a `[[roa_source]]`, the case of bug 96, it is still a future view.

**Test.** `TestROAOnlyCachesAloneRejectWrongOrigins` has its original assertions again, which fail without the fix.
`TestUnansweredStandardCacheMayProvideAView` takes over those of bug 96.

**Cost.** Such a router with a keyless validator and a federation's standard cache both as `[[cache]]` rejects by the validator alone until
that cache first answers. Listing the validator as `[[roa_source]]` avoids that.

# Bug 375: `PathsealEmergency` needed 30 minutes of samples

A model tester found it with a new Prometheus server, which reported a revocation 27 minutes late.

**Cause.** The rule compared the counters only with samples that were 30 minutes old.

**Fix.** Without those, it compares them with the highest of the replicas' minima.

**Test.** A case of `TestAlertRulesWarnTheFederationBeforeALimitIsExceeded`, and the tester's script.

**Cost.** The warning can be false in those 30 minutes if every replica is scraped while it starts.

# The selection of a route that is announced again had no cause in the log

**Symptom.** A model's full-size `bench failures --federation-wide` failed its audit with 2,352 violations of P2: "best route changed although no usable route did", for churned prefixes, about 11 s after restarts.

**Cause.** Since [this fix](joint-restart-withdraws-retained-routes.md), a retained route that has yielded is selected when its peer announces it again. An unchanged route has no
route record, and that of a re-signed one must not change the selection. A second restart of the peer also selected such a route, although it stayed retained.

**Fix.** If the end of a retention changes the selection, the router first records it as a change of that peer's route. The audit is unchanged: its rule for a restarted peer's table explains
the record. A second restart runs no selection. A record for every route that is announced again was rejected, because it would add a table to the log at each restart.

**Tests.** `TestAuditExplainsSelectionOfRetainedRouteThatIsAnnouncedAgain` and `TestRetainedRouteStillYieldsAfterASecondRestart`.
**Cost.** Once a route of a peer has yielded, each retained route that this peer announces again costs two selections.

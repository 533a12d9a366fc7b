package mutants

import "pathseal.example/pathseal/internal/lab/audit/checker"

var (
	dropResignedRoutes = []edit{
		{"router/egress/batch.go", "package egress\n", "package egress\nimport delay \"time\"\n"},
		{"router/egress/batch.go", "canBeSigned :=", `if word.changed&bit == 0 {
			b.addWithdrawal(index, prefix)
			delay.AfterFunc(delay.Second/2, s.QueueTable)
			continue
		}
		canBeSigned :=`},
		{"router/egress/packed_batch.go", "b.dequeueResigns(tx, selected, set)", ""},
	}
	disableFallback = edit{"router/fallback/fallback.go", "isPermitted := isCutOff", "isPermitted := false && isCutOff"}
)

// ignoreSignatures accepts a bad signature at each hop index for which condition is true.
func ignoreSignatures(condition string) []edit {
	return []edit{{"router/ingress/verify.go", "item == noPosition || !v.items[item].Valid {",
		"(item == noPosition || !v.items[item].Valid) && !(" + condition + ") {"}}
}

var mutants = []mutant{
	{
		name: "re-signed routes are dropped while a stub restarts", edits: dropResignedRoutes,
		scenario: "testdata/stub-restart.json", promise: checker.P2, cause: "valid to absent",
	},
	{
		name: "re-signed routes are dropped under churn and prepending", edits: dropResignedRoutes,
		scenario: "../scenarios/path-rollovers.json", promise: checker.P2, cause: "valid to absent",
	},
	{
		name: "middle hops are not verified", edits: ignoreSignatures("index == 1"),
		scenario: "testdata/middle-hop.json", promise: checker.P1, cause: "signature of AS64502 that does not verify",
	},
	{
		name: "only the most recent hop is verified", edits: ignoreSignatures("index > 0"),
		scenario: "../scenarios/forgeries.json", promise: checker.P1, cause: "does not verify",
	},
	{
		name: "a rollover is done without revoking",
		edits: []edit{{"ca/rollover/phases.go", "m.advanceDrain(r, now)", `if r.Emergency { m.advanceDrain(r, now); break }
			m.Keys = keys.DeleteFunc(m.Keys, (*Key).isRetired)
			m.finishRollover(r, api.PhaseDone, now)`},
			{"ca/rollover/phases.go", "package rollover\n", "package rollover\nimport keys \"slices\"\n"}},
		scenario: "testdata/both-rollovers.json", promise: checker.P4, cause: "is not revoked",
	},
	{
		name: "an emergency takes eight cycles",
		edits: []edit{{"ca/rollover/phases.go", "m.advanceStage(r, now)",
			"if !r.Emergency || now.Sub(r.StartedAt) > 8*time.Duration(m.Policy.Cycle) { m.advanceStage(r, now) }"}},
		scenario: "testdata/both-rollovers.json", promise: checker.P4, cause: "had not revoked",
	},
	{
		name:     "there is no drain gate",
		edits:    []edit{{"ca/rollover/phases.go", "m.advanceDrain(r, now)", "m.revokeRetiringKeys(r, now)"}},
		scenario: "testdata/paused-transit.json", promise: checker.P2, cause: "while it was in use",
	},
	{
		name:     "a key is listed as revoked before the acknowledgement",
		edits:    []edit{{"ca/rollover/status.go", "state = api.KeyRevoking", "state = api.KeyRevoked"}},
		scenario: "testdata/ca-cut-off.json", promise: checker.P3, cause: "is listed as revoked",
	},
	{
		name:     "the status API never shows stale",
		edits:    []edit{{"router/status.go", "status.State = viewStale", "status.State = viewFresh"}},
		scenario: "testdata/stale-view.json", promise: checker.P4, cause: "the status API shows a fresh view",
	},
	{
		name:     "views stay fresh for three cycles",
		edits:    []edit{{"router/view/view.go", "v.ReadAt + cycle.FreshnessLimit() - now", "v.ReadAt + cycle.FreshnessLimit()*3/2 - now"}},
		scenario: "testdata/stale-view.json", promise: checker.P4, cause: "not flagged stale",
	},
	{
		name: "a cut-off router drops a changed route", edits: []edit{disableFallback},
		scenario: "testdata/cut-off-rollovers.json", promise: checker.P2, cause: "no unsigned route replaced it",
	},
	{
		name: "a cut-off router withholds routes after all keys are replaced", edits: []edit{disableFallback},
		scenario: "testdata/cut-off-all-keys.json", promise: checker.P2, cause: "no unsigned route replaced it",
	},
	{
		name:     "a restarted router takes an old view and loses routes",
		edits:    []edit{disableFallback, {"router/view/client.go", "startedAt: options.StartedAt", "startedAt: 0"}},
		scenario: "testdata/restart-behind-lagging-cache.json", promise: checker.P2, cause: "no unsigned route replaced it",
	},
	{
		name: "replicas answer reads without confirmation",
		edits: []edit{{"repo/serve_rrdp.go",
			"s.replica.readRecent(request.Context(), held)\n\tif err == nil {",
			"s.replica.view.Load(), time.Duration(0), error(nil)\n\tif _ = held; err != nil {"}},
		scenario: "../scenarios/minority-replicas.json", promise: checker.P3, cause: "acknowledged before it was read",
	},
	{
		name:     "routes are not revalidated when a key leaves",
		edits:    []edit{{"router/ingress/pipeline.go", "tx.InvalidateDependents(index, invalidated)", ""}},
		scenario: "testdata/revoked-replay.json", promise: checker.P4, cause: "after its revocation",
	},
	{
		name:     "unsigned iBGP routes count as valid",
		edits:    []edit{{"router/ingress/parse.go", "len(path.ASPath) == 0 && ", ""}},
		scenario: "testdata/both-rollovers.json", promise: checker.P5, cause: "shown as valid",
	},
}

const tlsSimulation = "TestNoTakeoverOrRestoreBringsBackACredentialOrARoot"

const federationProperty = "TestNoOutboxTakeoverOrRestoreUndoesADecision"

var testMutants = []testMutant{
	{
		name:      "a queued enrolment undoes a later revocation",
		edits:     []edit{{"authority/federation/request.go", "request.isSuperseded(d", "d.member.IsCertified() && request.isSuperseded(d"}},
		directory: "authority/federation", test: federationProperty,
	},
	{
		name: "a queued revocation ends a later enrolment",
		edits: []edit{{
			"authority/federation/request.go", "|| !d.isSuperseded(d.member)", "|| true",
		}},
		directory: "authority/federation", test: federationProperty,
	},
	{
		name:      "a queued request is ordered by its host's clock",
		edits:     []edit{{"authority/federation/request.go", "case request.IsImported:", "case true:"}},
		directory: "authority/federation", test: federationProperty,
	},
	{
		name:      "the TLS root is retired although a stopped node of another host needs it",
		edits:     []edit{{"operator/enrolment/federation.go", "slices.Concat(clients, nodes)", "slices.Concat(clients, nodes[:0])"}},
		directory: "ca", test: "TestTLSRootIsNotRetiredWhileStoppedNodeOfAnotherHostDependsOnIt",
	},
	{
		name:      "a TLS revocation covers only the certificates that its host has issued",
		edits:     []edit{{"node/identity/revocation_list.go", "!r.getSubjectTime(holder).Before(getIssueTime(certificate))", "false"}},
		directory: "node/identity", test: tlsSimulation,
	},
	{
		name:      "a restored host's CRL replaces a more complete one",
		edits:     []edit{{"node/identity/bundle.go", " && !hasNewEntry(older, signer, list)", ""}},
		directory: "node/identity", test: tlsSimulation,
	},
	{
		name:      "a repeated TLS revocation keeps the time of the first",
		edits:     []edit{{"node/identity/revocation.go", "(revokedAt) || issued.isSubjectEntry())", "(revokedAt))"}},
		directory: "node/identity", test: tlsSimulation,
	},
	{
		name:      "a drain report omits queued re-signs under the router's own key",
		edits:     []edit{{"router/reports.go", "+= r.egress.CountQueuedUnder(tx, probe.Key.SKI)", "+= 0"}},
		directory: "router", test: "TestDrainOfOwnKeyCountsQueuedResigns",
	},
	{
		name:      "a lease comparison ignores the epoch",
		edits:     []edit{{"router/signer/delivery.go", "lease.Compare(s.Lease) < 0", "lease.Counter < s.Lease.Counter"}},
		directory: "router/signer", test: "TestLeasesAreOrderedByEpochBeforeCounter",
	},
	{
		name:      "a compact re-sign changes an SKI unverified",
		edits:     []edit{{"router/ingress/resign.go", "max(entry.unverifiedCount, b.paths[entry.path].rekeyedCount)", "entry.unverifiedCount"}},
		directory: "router/ingress", test: "TestCompactResignThatChangesOnlyAnSKIIsInvalid",
	},
}

package mutants

import "pathseal.example/pathseal/simulation/scenario"

// issueMutant adds a fault, most often a known issue of v0.3.0. Seeds of profile must yield a finding of rule, which is its symptom.
type issueMutant struct {
	name    string
	edits   []edit
	profile scenario.Profile
	// rule ends the finding's rule, and detail is a part of its text.
	rule, detail string
	// neededActions saves time: a seed that lacks one is counted as a miss without a run.
	neededActions  []scenario.Action
	needsHostedCAs bool
}

// disableArchive makes the federation's caches hold no log and no object, as in v0.3.0.
var disableArchive = edit{"cache/archiving.go", "if !node.Credentials.Identity().IsFederation() {", "if true {"}

// submitAfterRecovery makes a CA that becomes active in a later epoch than the first change the state's ROAs to the Go expression roas.
func submitAfterRecovery(roas string) []edit {
	return []edit{
		{"ca/member/routers.go", "const orphanNamePrefix", "var firstEpoch uint64\n\nconst orphanNamePrefix"},
		{"ca/member/routers.go", "	if err := m.enrolUnknownRouters(ctx);", `
			if firstEpoch = cmp.Or(firstEpoch, m.log.GetView().Epoch); firstEpoch != m.log.GetView().Epoch {
				state, file := m.log.predictState(), m.log.file.Load()
				events := m.log.author.PlanReload(state, memberlog.Version{ROAs: state.ROAs}, memberlog.Version{ROAs: ` + roas + `})
				_ = m.log.enqueueEvents(events...)
			}
			if err := m.enrolUnknownRouters(ctx);`},
	}
}

// submitAtStart makes the start of each member's CA queue the events that the Go statements append.
func submitAtStart(statements string) []edit {
	const anchor = "	httpapi.HandleQuery(n.Daemon.Mux, \"POST \"+api.PathConfigApply"
	return []edit{{"ca/member/hostlog.go", anchor,
		"var events []authority.Event\n" + statements + "\nif len(events) > 0 { _ = h.enqueueEvents(events...) }\n" + anchor}}
}

var issueMutants = []issueMutant{
	{
		name:    "11: a router with a key's record accepts the key from a later view",
		edits:   []edit{{"router/view/selector.go", "next.Keys = removeRevokedKeys(next.Keys, uncheckedIDs, next.records)", ""}},
		profile: scenario.ProfileRestores, rule: "revoked_key_accepted_again",
	},
	{
		name: "12: a revocation needs a leader",
		edits: []edit{{"repo/revocations/server.go", "	key, records, err := s.admitProof(", `
			if s.options.GetPosition() == (model.Position{}) {
				return revocation.Receipt{}, httpapi.Errorf(http.StatusServiceUnavailable, "no leader")
			}
			key, records, err := s.admitProof(`}},
		profile: scenario.ProfileUnrestricted, rule: "revocation_refused",
		neededActions: []scenario.Action{scenario.ActionRevoke},
	},
	{
		name: "50: an outdated directory certifies a revoked member",
		edits: []edit{{"operator/enrolment/certification.go", "	if err := f.waitForRepository(ctx); err != nil {", `
			membersDirectory, _ := FindMembersDirectory(f.directory)
			f.anchor, _ = anchor.LoadTrustAnchor(filepath.Join(f.directory, ca.KeyFileName),
				filepath.Join(f.directory, ca.CertificateFileName), membersDirectory)
			f.repository, f.connectError = nil, fs.ErrNotExist
			if err := f.waitForRepository(ctx); err != nil {`},
			{"operator/enrolment/federation_log.go", "return f.checkNoReplicaExists()", "return nil"},
			{"operator/enrolment/certification.go", "package enrolment\n", "package enrolment\nimport \"io/fs\"\n"}},
		profile: scenario.ProfileRestores, rule: "revoked_member_certified",
		neededActions: []scenario.Action{scenario.ActionRevokeMember, scenario.ActionCertify},
	},
	{
		name:    "283: caches keep no revocation across a restart",
		edits:   []edit{disableArchive, {"cache/revocations.go", "s.file.AppendFrame(frame)", "_ = frame"}},
		profile: scenario.ProfileRestores, rule: "revoked_key_valid",
	},
	{
		name:    "335: after a recovery, a returning CA withdraws a ROA that its successor has added",
		edits:   submitAfterRecovery("state.ROAs.RemovePayloads(state.ROAs.RemovePayloads(file.ROAs))"),
		profile: scenario.ProfileRestores, rule: "roa_change_lost",
		neededActions: []scenario.Action{scenario.ActionChangeROA, scenario.ActionRecover},
	},
	{
		name:    "363: only the trust anchors hold a member's CA key rollover",
		edits:   []edit{disableArchive, {"ca/federation_log.go", "if n.Settings.TrustAnchor || n.IsHosted() {", "if true {"}},
		profile: scenario.ProfileRestores, rule: "membership_change_lost", detail: "is replaced",
		neededActions: []scenario.Action{scenario.ActionCARollover},
	},
	{
		name: "420: a member's CA key rollover discards a change of its ASNs",
		edits: []edit{{"authority/federation/fold.go", "		m.replaceKey(event)\n",
			"m.replaceKey(event)\nm.Enrolment.ASNs.Value = m.Enrolment.ASNs.Value[:min(len(m.Enrolment.ASNs.Value), 1)]\n"}},
		profile: scenario.ProfileRestores, rule: "membership_change_lost", detail: "additional ASN",
		neededActions: []scenario.Action{scenario.ActionCertify, scenario.ActionCARollover},
	},
	{
		name: "438: a member's revocation at the standby trust anchor is not committed",
		edits: []edit{
			{"operator/enrolment/federation_log.go", "package enrolment\n", "package enrolment\nimport \"strings\"\n"},
			{"operator/enrolment/federation_log.go", "	if f.connectError == nil {",
				`if f.connectError == nil && !strings.HasSuffix(f.directory, "-standby") {`},
			{"ca/anchor/daemon.go", "if a.reconcileState(ctx) != nil ||",
				"if a.Lease.GetStatus().State == api.LeaseActive && a.reconcileState(ctx) != nil ||"},
		},
		profile: scenario.ProfileRestores, rule: "revocation_refused",
		neededActions: []scenario.Action{scenario.ActionRevokeMember},
	},
	{
		name: "444: a CA reads the certificates of its routers only from the publication point",
		edits: []edit{
			disableArchive,
			{"ca/member/routers.go", "range m.state.Certificates {", "range m.state.Certificates[:0] {"},
			{"ca/member/routers.go", "range state.Certificates {", "range state.Certificates[:0] {"},
		},
		profile: scenario.ProfileRestores, rule: "key_replaced_unasked",
		neededActions: []scenario.Action{scenario.ActionCARollover},
	},
	{
		name:    "456: after a recovery, a takeover publishes a deleted ROA that its file still has",
		edits:   submitAfterRecovery("state.ROAs.AddPayloads(file.ROAs)"),
		profile: scenario.ProfileRestores, rule: "roa_change_lost",
		neededActions: []scenario.Action{scenario.ActionToggleROA, scenario.ActionRecover},
	},
	{
		name: "a start decommissions a router that only a command has enrolled",
		edits: submitAtStart(`for _, router := range h.predictState().Routers {
			if router.IsRequested { events = append(events, h.author.RemoveRouter(router.Name)) }
		}`),
		profile: scenario.ProfileRestores, rule: "enrolment_lost",
		neededActions: []scenario.Action{scenario.ActionChangeEnrolment},
	},
	{
		name: "a start withdraws an ASPA that only a command has set",
		edits: submitAtStart(`for _, item := range h.predictState().ASPAs {
			events = append(events, h.author.ChangeASPA(file.ASPAs.GetRecord(item.Customer)))
		}`),
		profile: scenario.ProfileRestores, rule: "aspa_change_lost",
		neededActions: []scenario.Action{scenario.ActionChangeASPA},
	},
	{
		name: "no holder returns a TLS revocation",
		edits: []edit{
			disableArchive, {"ca/tlsrevocation/holder.go", "err != nil || bytes", "true || bytes"},
			{"ca/tlsrevocation/publisher.go", "trust, err = publishRevocations(ctx, repository, authority)", "_ = authority"},
		},
		profile: scenario.ProfileRestores, rule: "tls_revocation_lost",
		neededActions: []scenario.Action{scenario.ActionRevokeCredentials, scenario.ActionRecover},
	},
	{
		name:    "a standby hosting process returns no member's log",
		edits:   []edit{disableArchive, {"ca/hosting/standby_logs.go", "isLog && id.ASN == t.asn", "isLog && false"}},
		profile: scenario.ProfileRestores, rule: "_lost",
		neededActions: []scenario.Action{scenario.ActionRecover}, needsHostedCAs: true,
	},
}

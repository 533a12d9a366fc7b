package federation

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/simulation/scenario"
)

// judgeFinalState runs after the last step.
func (f *federation) judgeFinalState() error {
	if f.scenario.CanLoseWrites() || f.tracksHolders() {
		time.Sleep(f.cycle)
		if err := f.recoverIfNeeded(); err != nil {
			return err
		}
	}
	if f.tracksHolders() { // The holders settle and return their writes, and the monitor checks those before a quarantine is ended.
		time.Sleep(4 * syncInterval)
	}
	conditions := f.waitForConvergence()
	// After a cycle, each cache has read the repository and the monitor has seen the last revocation.
	time.Sleep(f.cycle + f.cycle/10)
	for _, revokedAt := range slices.SortedFunc(maps.Values(f.model.revocations), time.Time.Compare) {
		time.Sleep(time.Until(revokedAt.Add(2 * f.cycle)))
	}
	if len(conditions) == 0 {
		conditions = f.waitForConvergence()
	}
	f.checkRouters()
	if len(conditions) > 0 {
		f.addFinding("not_converged", "%v after the last fault: %s", convergenceCycleCount*f.cycle, strings.Join(conditions, "; "))
	} else {
		f.checkDecisions()
	}
	if f.scenario.Profile == scenario.ProfileRotations {
		f.checkRotations()
	}
	if f.scenario.IsAuditable() {
		f.runAudit()
	}
	return nil
}

// recoverIfNeeded does what the manual asks for after a rollback or a loss of most disks.
func (f *federation) recoverIfNeeded() error {
	isRolledBack := f.scenario.HasStep(func(step scenario.Step) bool {
		return step.Disk == scenario.DiskRolledBack && step.CountReplicas() > scenario.ReplicaCount/2
	})
	for _, replica := range f.listNodes(identity.RoleRepo) {
		var status api.RepoStatus
		if err := f.fetchJSON(replica, api.PathRepoStatus, &status); err != nil || status.Reason != "" || isRolledBack {
			return cmp.Or(f.recoverRepository("final recovery", scenario.Step{}, nil), f.repeatRecoveryAtLongerLog())
		}
	}
	return nil
}

var longerLogReason = regexp.MustCompile("lacks entries held by ([^;]+);")

// repeatRecoveryAtLongerLog is step 4 of the manual's recovery. An epoch that has never served is the highest, but may lack writes.
func (f *federation) repeatRecoveryAtLongerLog() error {
	for _, replica := range f.listNodes(identity.RoleRepo) {
		var status api.RepoStatus
		_ = f.fetchJSON(replica, api.PathRepoStatus, &status) // waitForConvergence reports a replica that does not answer.
		if match := longerLogReason.FindStringSubmatch(status.Reason); match != nil {
			return f.recoverRepository("repeated recovery", scenario.Step{}, nil, strings.Split(match[1], ", ")...)
		}
	}
	return nil
}

// waitForConvergence returns the conditions that are unmet after convergenceCycleCount cycles.
func (f *federation) waitForConvergence() (conditions []string) {
	for startedAt := time.Now(); time.Since(startedAt) < convergenceCycleCount*f.cycle; time.Sleep(time.Second + time.Since(startedAt)/5) {
		conditions = nil
		for _, description := range f.lab.Nodes {
			if err := f.checkConvergence(f.nodes[description.ID]); err != nil {
				conditions = append(conditions, fmt.Sprint(description.ID, ": ", err))
			}
		}
		if len(conditions) == 0 {
			break
		}
	}
	return conditions
}

func (f *federation) checkConvergence(n *node) error {
	if f.model.revokedMembers[n.ASN] {
		return nil
	} else if n.Role != identity.RoleRouter {
		return f.fetchJSON(n, daemon.ReadyPath, nil)
	}
	keys, keysErr := api.RolloverStatus{}, error(nil)
	if n.Signing {
		keys, keysErr = f.fetchRolloverStatus(n)
	}
	if keys.Quarantined { // A fault has made the rollover after the quarantine fail, or a recovery has lost it.
		f.startRollover(n)
		return fmt.Errorf("the quarantine has not ended")
	}
	// If every holder has lost a revocation, the routers that have its record still refuse the key.
	if revocation := f.model.revocationWrites[keys.ActiveSKI]; f.tracksHolders() && revocation != nil && !f.model.stored.hasWrite(revocation) {
		f.startRollover(n, "--emergency", "--all-keys", "--wait")
		return fmt.Errorf("the active key %s has been revoked", keys.ActiveSKI)
	}
	var status api.RouterStatus
	switch err := f.fetchJSON(n, api.PathRouterStatus, &status); {
	case err != nil:
		return err
	case status.SynchronizedPeerCount < status.PeerCount || status.QueuedCount > 0 || status.Routes.Received.Pending > 0:
		return fmt.Errorf("%d of %d sessions are synchronized, %d prefixes queued and %d routes pending",
			status.SynchronizedPeerCount, status.PeerCount, status.QueuedCount, status.Routes.Received.Pending)
	case n.initialStatus != nil && status.Routes.Best != n.initialStatus.Routes.Best &&
		(len(f.model.revokedMembers) == 0 || status.Routes.Best.Sum() != n.initialStatus.Routes.Best.Sum()):
		return fmt.Errorf("the best routes are %+v, expected %+v", status.Routes.Best, n.initialStatus.Routes.Best)
	case !n.Signing:
		return nil
	case keysErr != nil:
		return keysErr
	case status.View.State != stateFresh:
		return fmt.Errorf("the view is %s", status.View.State)
	case keys.Current != nil:
		return fmt.Errorf("the rollover is in phase %s: %s", keys.Current.Phase, keys.Current.WaitReason)
	case status.SigningSKI.IsZero() || status.SigningSKI != keys.ActiveSKI || !keys.StandbyStaged:
		return fmt.Errorf("it signs with %s, the active key is %s, and standby_staged is %t",
			status.SigningSKI, keys.ActiveSKI, keys.StandbyStaged)
	case len(f.model.revokedMembers) == 0 && (len(status.View.Fallbacks) > 0 || status.Routes.Received.Invalid > 0):
		return fmt.Errorf("%d fallbacks are in effect and %d routes invalid", len(status.View.Fallbacks), status.Routes.Received.Invalid)
	}
	return nil
}

// checkDecisions compares the converged federation with the model.
func (f *federation) checkDecisions() {
	for _, router := range f.listNodes(identity.RoleRouter) {
		if router.Signing {
			f.getFreezeRegister(router.ASN) // A network that no step has frozen is judged too.
		}
	}
	f.checkRegisters(true)
	roa := f.getROARegister()
	hasExtraROA, isCertain := f.getExpectedValue(roa)
	for _, ca := range f.listMemberCAs(roa.asn) { // Either value is right, but the views must have that of the state.
		if value, err := roa.readValue(ca); err == nil && !isCertain && f.tracksHolders() {
			hasExtraROA, isCertain = value, true
		}
	}
	for _, router := range f.listNodes(identity.RoleRouter) {
		if !router.Signing || f.model.revokedMembers[router.ASN] {
			continue
		}
		for _, key := range f.model.replacedKeys {
			isHeld, err := f.holdsKey(router, key.ski)
			if isHeld && f.model.revocations[key.ski].IsZero() && f.isRequired(key.request) || err != nil {
				f.addFinding("rollover_lost", "the view of %s holds %s, which a durable rollover should have revoked (error: %v)",
					router.Name, key.ski, err)
			}
		}
		var status api.RouterStatus
		err := f.fetchJSON(router, api.PathRouterStatus, &status)
		if isCertain && len(f.model.revokedMembers) == 0 && (!router.showsROA(status, hasExtraROA) || err != nil) {
			f.addFinding("roa_change_lost", "%s has %d ROAs and began with %d; the extra ROA is expected: %t (error: %v)",
				router.Name, status.View.ROACount, router.initialStatus.View.ROACount, hasExtraROA, err)
		}
	}
}

func (f *federation) checkRotations() {
	for _, router := range f.listNodes(identity.RoleRouter) {
		if keyCount := len(f.model.signingKeys[router]); router.Signing && keyCount < 3 {
			f.addFinding("rotation_missed", "%s has signed with %d keys, expected at least 3", router.Name, keyCount)
		}
	}
	if err := f.runCommand(time.Hour, nil, "key", "report", "--lab", f.lab.Directory); err != nil {
		f.addFinding("not_compliant", "%v", err)
	}
}

func (f *federation) runAudit() {
	var report struct {
		Violations []checker.Violation          `json:"violations"`
		Exemptions map[string]checker.Exemption `json:"excused"`
	}
	err := f.runCommand(time.Hour, &report, "lab", "audit", f.lab.Directory)
	for _, v := range report.Violations {
		f.addFinding("audit_"+v.Promise.String(), "%s %s at %v: %s", v.Router, v.Prefix, v.Time.Sub(f.startedAt).Round(time.Millisecond), v.Cause)
	}
	if err != nil && len(report.Violations) == 0 {
		f.addFinding("audit_error", "%v", err)
	}
	if count := report.Exemptions["gate_overridden"].LostPrefixCount; count > 0 && f.scenario.Profile == scenario.ProfileUnrestricted {
		f.addFinding("scheduled_rollover_lost_route", "%d routes under a retired key were lost", count)
	}
}

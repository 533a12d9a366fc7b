package federation

import (
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/simulation/scenario"
)

// After commandCycleCount cycles the operator interrupts a command.
const commandCycleCount = 12

// sendCommand runs a command on the lab, and reports whether it was acknowledged.
func (f *federation) sendCommand(output any, arguments ...string) bool {
	arguments = append(slices.Clone(arguments), "--lab", f.lab.Directory)
	return f.countAcknowledgement(f.runCommand(commandCycleCount*f.cycle, output, arguments...))
}

// sendCACommand is sendCommand for cas alone, with the credentials of their network's operator.
func (f *federation) sendCACommand(cas []*node, arguments ...string) bool {
	arguments = append(slices.Clone(arguments), "--credentials", f.lab.GetOperatorDirectory(cas[0].ASN))
	for _, ca := range cas {
		arguments = append(arguments, "--server", ca.APIAddress)
	}
	return f.countAcknowledgement(f.runCommand(commandCycleCount*f.cycle, nil, arguments...))
}

func (f *federation) countAcknowledgement(err error) bool {
	if err == nil {
		f.result.AcknowledgedCount++
	}
	return err == nil
}

// runOperatorStep tells the model what was acknowledged. A command that fails may or may not take effect.
func (f *federation) runOperatorStep(step scenario.Step, router *node, nodes []*node) error {
	if router == nil && (slices.Contains(scenario.KeyActions, step.Action) || step.Action == scenario.ActionCertify) {
		return fmt.Errorf("action %q needs a router", step.Action)
	}
	switch step.Action {
	case scenario.ActionRollover:
		f.startRollover(router, step.Flags...)
	case scenario.ActionQuarantine:
		f.quarantineRouter(router, step.Duration.Duration())
	case scenario.ActionRevoke:
		f.revokeSigningKey(router, step.Flags)
	case scenario.ActionOrder:
		f.orderReplacement(step.Flags)
	case scenario.ActionRevokeMember:
		f.revokeMember(router.ASN, nodes)
	case scenario.ActionCertify:
		f.toggleAdditionalASN(router.ASN, nodes)
	case scenario.ActionCARollover:
		flags := []string{"--wait", "--staging", (f.cycle / 5).String()}
		if router != nil {
			f.replaceCAKey(router.ASN, flags)
			break
		}
		command := []string{"ca", "rollover", f.listAnchors()[0].Name}
		if f.sendAnchorCommand(slices.Concat(command, flags)...) && len(step.Flags) > 0 {
			time.Sleep(f.cycle)
			f.sendAnchorCommand(append(command, "--wait", "--finish")...)
		}
	case scenario.ActionTakeover:
		f.takeOver(router)
	case scenario.ActionFreeze, scenario.ActionResume:
		f.changeFreeze(step.Action, router)
	case scenario.ActionToggleROA:
		return f.toggleROA(nodes)
	case scenario.ActionChangeROA:
		f.changeROA()
	case scenario.ActionChangeEnrolment:
		f.changeEnrolment()
	case scenario.ActionChangeASPA:
		f.changeASPA()
	case scenario.ActionRevokeCredentials:
		f.revokeCredentials()
	case scenario.ActionReload:
		f.reloadUnchangedFiles(nodes)
	default:
		return fmt.Errorf("unknown action %q", step.Action)
	}
	return nil
}

// changeFreeze sends action to the network of router or, if that is nil, to every network.
func (f *federation) changeFreeze(action scenario.Action, router *node) {
	var isAcknowledged bool
	for _, ca := range f.listNodes(identity.RoleCA) {
		if ca.ASN != identity.FederationASN && !ca.Standby && (router == nil || router.ASN == ca.ASN) {
			freeze := f.getFreezeRegister(ca.ASN)
			freeze.mutex.Lock()
			defer freeze.mutex.Unlock()
			endWrite := f.beginRegisterWrite(freeze, action == scenario.ActionFreeze)
			defer func() { endWrite(isAcknowledged, nil) }()
		}
	}
	if router == nil {
		isAcknowledged = f.sendCommand(nil, "schedule", string(action))
	} else {
		isAcknowledged = f.sendCACommand(f.listMemberCAs(router.ASN), "schedule", string(action))
	}
}

func (f *federation) revokeSigningKey(router *node, flags []string) {
	var status api.RouterStatus
	if f.fetchJSON(router, api.PathRouterStatus, &status) != nil || status.SigningSKI.IsZero() {
		return
	}
	arguments := append([]string{"key", "revoke", status.SigningSKI.String()}, flags...)
	acknowledgeWrite, startedAt, isFederation := f.beginWrite(), time.Now(), slices.Contains(flags, "--as-federation")
	if isFederation && f.sendAnchorCommand(arguments...) || !isFederation && f.sendCommand(nil, arguments...) {
		acknowledgeWrite(f.model.addRevocation(router.ASN, status.SigningSKI))
		return
	}
	// A recovery may have lost the key, and a command for the trust anchors alone may not know the replicas.
	stable := slices.DeleteFunc(f.listNodes(identity.RoleRepo), func(n *node) bool { return !n.isStableSince(startedAt) })
	if len(stable) >= replicaMajority && f.model.lossCount == 0 && !f.model.revokedMembers[router.ASN] &&
		(!isFederation || !f.scenario.HasStandbyAnchor) {
		f.addFinding("revocation_refused", "'key revoke' failed although %d replicas ran throughout", len(stable))
	}
}

// takeOver activates the standby CA of router's network or, if router is nil, the standby trust anchor.
func (f *federation) takeOver(router *node) {
	if router == nil {
		anchors := f.listAnchors()
		f.sendAnchorCommand("ca", "takeover", anchors[len(anchors)-1].Name)
		return
	}
	cas := f.listMemberCAs(router.ASN)
	if active, _ := f.fetchFromActiveCA(router.ASN, api.PathRollovers, nil); active == cas[1] || !cas[1].isRunning() {
		slices.Reverse(cas)
	}
	f.sendCommand(nil, "ca", "takeover", f.lab.GetProcess(cas[1].Node).Name)
}

func (f *federation) startRollover(router *node, flags ...string) bool {
	var rollover api.Rollover
	f.model.pendingRolloverCounts[router]++
	acknowledgeWrite := f.beginWrite()
	endWrite := f.beginRegisterWrite(f.getQuarantineRegister(router), slices.Contains(flags, "--quarantine"))
	isAcknowledged := f.sendCommand(&rollover, append([]string{"rollover", "start", router.Name}, flags...)...)
	f.model.pendingRolloverCounts[router]--
	f.model.rolloverCounts[router]++
	isDurable := isAcknowledged && (rollover.Durable || rollover.IsFinished())
	endWrite(isDurable, nil)
	if isDurable && !rollover.OldSKI.IsZero() {
		request := &write{kind: kindProgress, asn: router.ASN}
		if rollover.Emergency {
			request.kind = kindEvent
		}
		acknowledgeWrite(request)
		f.model.replacedKeys = append(f.model.replacedKeys, replacedKey{rollover.OldSKI, request})
	}
	for _, ski := range rollover.RevokedSKIs {
		acknowledgeWrite(f.model.addRevocation(router.ASN, ski))
	}
	return isAcknowledged
}

func (f *federation) quarantineRouter(router *node, duration time.Duration) {
	lossCount, expectedCount := f.model.lossCount, f.model.rolloverCounts[router]+1
	isAcknowledged := f.startRollover(router, "--emergency", "--quarantine", "--wait")
	time.Sleep(duration)
	var status api.RouterStatus
	isUndisturbed := f.model.rolloverCounts[router] == expectedCount && f.model.pendingRolloverCounts[router] == 0 &&
		(!f.tracksHolders() || f.model.lossCount == lossCount)
	if isAcknowledged && isUndisturbed && f.fetchJSON(router, api.PathRouterStatus, &status) == nil {
		if _, isRevoked := f.model.revocations[status.SigningSKI]; !isRevoked && !status.SigningSKI.IsZero() {
			f.addFinding("quarantine_lost", "%s signs with %s during an acknowledged quarantine", router.Name, status.SigningSKI)
		}
	}
	f.startRollover(router)
}

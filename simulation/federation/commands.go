package federation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func (f *federation) countAcknowledgement(err error) bool {
	if err == nil {
		f.result.AcknowledgedCount++
	}
	return err == nil
}

// runOperatorStep tells the model what was acknowledged. A command that fails may or may not take effect.
func (f *federation) runOperatorStep(step scenario.Step, router *node, nodes []*node) error {
	if router == nil && slices.Contains(scenario.KeyActions, step.Action) {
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
		f.revokeMember(router.ASN)
	case scenario.ActionCARollover:
		flags := []string{"--wait", "--staging", (f.cycle / 5).String()}
		if router != nil {
			f.sendCommand(nil, append([]string{"ca", "rollover", fmt.Sprint(router.ASN)}, flags...)...)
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
		send := func() bool { return f.sendCommand(nil, "schedule", string(step.Action)) }
		f.model.freeze.writeValue(step.Action == scenario.ActionFreeze, send)
	case scenario.ActionToggleROA:
		return f.toggleROA(nodes)
	default:
		return fmt.Errorf("unknown action %q", step.Action)
	}
	return nil
}

func (f *federation) revokeSigningKey(router *node, flags []string) {
	var status api.RouterStatus
	if f.fetchJSON(router, api.PathRouterStatus, &status) != nil || status.SigningSKI.IsZero() {
		return
	}
	arguments := append([]string{"key", "revoke", status.SigningSKI.String()}, flags...)
	if isFederation := slices.Contains(flags, "--as-federation"); isFederation && f.sendAnchorCommand(arguments...) ||
		!isFederation && f.sendCommand(nil, arguments...) {
		f.model.addRevocation(status.SigningSKI)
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
	f.sendCommand(nil, "ca", "takeover", cas[1].Name)
}

func (f *federation) startRollover(router *node, flags ...string) bool {
	var rollover api.Rollover
	f.model.pendingRolloverCounts[router]++
	isAcknowledged := f.sendCommand(&rollover, append([]string{"rollover", "start", router.Name}, flags...)...)
	f.model.pendingRolloverCounts[router]--
	f.model.rolloverCounts[router]++
	if isAcknowledged && (rollover.Durable || rollover.IsFinished()) && !rollover.OldSKI.IsZero() {
		f.model.replacedKeys = append(f.model.replacedKeys, rollover.OldSKI)
	}
	for _, ski := range rollover.RevokedSKIs {
		f.model.addRevocation(ski)
	}
	return isAcknowledged
}

func (f *federation) quarantineRouter(router *node, duration time.Duration) {
	expectedCount := f.model.rolloverCounts[router] + 1
	isAcknowledged := f.startRollover(router, "--emergency", "--quarantine", "--wait")
	time.Sleep(duration)
	var status api.RouterStatus
	isUndisturbed := f.model.rolloverCounts[router] == expectedCount && f.model.pendingRolloverCounts[router] == 0
	if isAcknowledged && isUndisturbed && f.fetchJSON(router, api.PathRouterStatus, &status) == nil {
		if _, isRevoked := f.model.revocations[status.SigningSKI]; !isRevoked && !status.SigningSKI.IsZero() {
			f.addFinding("quarantine_lost", "%s signs with %s during an acknowledged quarantine", router.Name, status.SigningSKI)
		}
	}
	f.startRollover(router)
}

// toggleROA edits the ROA file of each of cas and reloads it. The change counts as acknowledged once a view has it.
func (f *federation) toggleROA(cas []*node) (err error) {
	f.model.hasExtraROA.mutex.Lock()
	isAdded := !f.model.hasExtraROA.value
	f.model.hasExtraROA.mutex.Unlock()
	f.model.hasExtraROA.writeValue(isAdded, func() bool {
		isReloaded := true
		for _, ca := range cas {
			path, line := filepath.Join(ca.keyDirectory, "roas.txt"), fmt.Sprintf("%s 24 64499\n", getPrefix(ca.ASN, 0))
			content, readErr := os.ReadFile(path)
			text := strings.ReplaceAll(string(content), line, "")
			if isAdded {
				text += line
			}
			err = errors.Join(err, readErr, os.WriteFile(path, []byte(text), 0o600))
			isReloaded = f.sendCommand(nil, "config", "reload", "ca", ca.Name) && isReloaded
		}
		for deadline := time.Now().Add(f.cycle); isReloaded && time.Now().Before(deadline); time.Sleep(time.Second) {
			for _, router := range f.listNodes(identity.RoleRouter) {
				var status api.RouterStatus
				if router.Signing && f.fetchJSON(router, api.PathRouterStatus, &status) == nil && router.showsROA(status, isAdded) {
					return true
				}
			}
		}
		return false
	})
	return err
}

func (n *node) showsROA(status api.RouterStatus, isAdded bool) bool {
	return status.View.ROACount-n.initialStatus.View.ROACount == map[bool]int{true: 1}[isAdded]
}

package federation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/simulation/scenario"
)

// standbyAnchorPort is above the ports of a lab.
const standbyAnchorPort = "20000"

// additionalASNOffset gives each network an ASN that no other has.
const additionalASNOffset = 100

// describeStandbyAnchor creates the files of a second trust anchor, which a lab lacks, and adds it to the loaded inventory.
func (f *federation) describeStandbyAnchor() error {
	first := f.lab.Nodes[slices.IndexFunc(f.lab.Nodes, func(n *inventory.Node) bool { return n.ID == inventory.TrustAnchorID })]
	standby, directory := *first, filepath.Dir(first.ConfigFile)+"-standby"
	standby.ID, standby.Name, standby.Standby = scenario.StandbyAnchorID, first.Name+"-standby", true
	standby.APIAddress = first.Host + ":" + standbyAnchorPort
	standby.ConfigFile, standby.DataDirectory = filepath.Join(directory, "config.toml"), filepath.Join(directory, "data")
	f.lab.Nodes = append(f.lab.Nodes, &standby)
	text, err := os.ReadFile(f.lab.ResolvePath(first.ConfigFile))
	settings := strings.NewReplacer(first.APIAddress, standby.APIAddress, "'"+first.Name+"'", "'"+standby.Name+"'").Replace(string(text))
	return errors.Join(err, os.MkdirAll(f.lab.ResolvePath(standby.DataDirectory), 0o700),
		os.WriteFile(f.lab.ResolvePath(standby.ConfigFile), []byte(settings), 0o600),
		f.runCommand(time.Hour, nil, "tls", "issue", f.lab.ResolvePath(inventory.GetNetworkDirectory(identity.FederationASN)),
			"ca", standby.Name, "--output", f.lab.ResolvePath(filepath.Join(directory, "tls"))))
}

// listAnchors returns the trust anchors, the active one first if it answers.
func (f *federation) listAnchors() []*node {
	anchors := slices.DeleteFunc(f.listNodes(identity.RoleCA), func(n *node) bool { return n.ASN != identity.FederationASN })
	if f.fetchJSON(anchors[0], api.PathMembers, nil) != nil {
		slices.Reverse(anchors)
	}
	return anchors
}

// sendAnchorCommand is sendCommand for the trust anchors. The lab's files do not list the standby.
func (f *federation) sendAnchorCommand(arguments ...string) bool {
	if !f.scenario.HasStandbyAnchor {
		return f.sendCommand(nil, arguments...)
	}
	return f.sendCACommand(f.listAnchors(), arguments...)
}

// runDirectoryCommand runs 'federation command' for network asn in the directory of the first of anchors, or of the active trust anchor.
func (f *federation) runDirectoryCommand(anchors []*node, command string, asn uint32, arguments ...string) bool {
	if len(anchors) == 0 {
		anchors = f.listAnchors()
	}
	arguments = append([]string{"federation", command, anchors[0].keyDirectory, "--asn", fmt.Sprint(asn)}, arguments...)
	return f.countAcknowledgement(f.runCommand(commandCycleCount*f.cycle, nil, arguments...))
}

func (f *federation) getRevokedRegister(asn uint32) *register {
	subject := fmt.Sprintf("AS%d has no certificate", asn)
	return f.getMembersRegister(subject, func(members []api.Member) bool {
		return !slices.ContainsFunc(members, func(member api.Member) bool { return member.ASN == asn && !member.Revoked })
	})
}

func (f *federation) revokeMember(asn uint32, anchors []*node) {
	var keys []api.Key
	_, _ = f.fetchFromActiveCA(asn, api.PathKeys, &keys) // The model then checks fewer keys.
	f.model.revokedMembers[asn] = true
	acknowledgeWrite, endWrite := f.beginWrite(), f.beginRegisterWrite(f.getRevokedRegister(asn), true)
	active, startedAt := f.listAnchors()[0], time.Now()
	wasServing := f.isRepositorySettled() && active.isSettled() && f.fetchJSON(active, api.PathMembers, nil) == nil
	isAcknowledged := f.runDirectoryCommand(anchors, "revoke", asn)
	isDisturbed := func(n *node) bool { return !n.isStableSince(startedAt) }
	nodes := append(f.listNodes(identity.RoleRepo), active)
	if !isAcknowledged && wasServing && !slices.ContainsFunc(nodes, isDisturbed) {
		f.addFinding("revocation_refused", "'federation revoke' failed although every replica and the active trust anchor ran throughout")
	}
	if endWrite(isAcknowledged, nil); isAcknowledged {
		for _, key := range keys {
			acknowledgeWrite(f.model.addRevocation(asn, key.SKI))
		}
	}
}

// certifyMember certifies the key in the directory of the first CA of network asn.
func (f *federation) certifyMember(asn uint32, anchors []*node, flags ...string) bool {
	path, memberDirectory := filepath.Join(f.directory, fmt.Sprint("request-", asn)), f.listMemberCAs(asn)[0].getAuthorityDirectory()
	return f.runCommand(time.Hour, nil, "member", "request", memberDirectory, "--asn", fmt.Sprint(asn), "--output", path) == nil &&
		f.runDirectoryCommand(anchors, "certify", asn, append([]string{path, "--output", path + "-response", "--replace"}, flags...)...)
}

// toggleAdditionalASN reverses the last change of the ASNs of network asn.
func (f *federation) toggleAdditionalASN(asn uint32, anchors []*node) {
	additional := f.getMembersRegister(fmt.Sprintf("AS%d has an additional ASN", asn), func(members []api.Member) bool {
		return slices.ContainsFunc(members, func(member api.Member) bool { return member.ASN == asn && !member.Revoked && len(member.ASNs) > 1 })
	})
	additional.memberASN = asn
	additional.mutex.Lock()
	defer additional.mutex.Unlock()
	isAdded, revoked := !additional.getLastWrite().value, f.getRevokedRegister(asn)
	wasRevoked, isCertain := f.getExpectedValue(revoked)
	endWrite, lossCount := f.beginRegisterWrite(additional, isAdded), f.model.lossCount
	isAcknowledged := f.certifyMember(asn, anchors, "--additional-asn", map[bool]string{true: fmt.Sprint(asn + additionalASNOffset)}[isAdded])
	if endWrite(isAcknowledged, nil); isAcknowledged && wasRevoked && isCertain && f.model.lossCount == lossCount {
		f.addFinding("revoked_member_certified", "'federation certify' succeeded for the revoked key of AS%d", asn)
	}
}

// replaceCAKey runs 'ca rollover' with flags for network asn. Once that succeeds, the key that the trust anchor listed must stay ended.
func (f *federation) replaceCAKey(asn uint32, flags []string) {
	var members []api.Member
	_ = f.fetchJSON(f.listAnchors()[0], api.PathMembers, &members) // The model then has no key to check.
	endWrite := func(bool, *node) {}
	if index := slices.IndexFunc(members, func(member api.Member) bool { return member.ASN == asn && !member.Revoked }); index >= 0 &&
		f.model.unfinishedCARolloverCounts[asn] == 0 { // Otherwise the command may join the rollover to the listed key.
		ski := members[index].SKI
		subject := fmt.Sprintf("CA key %s of AS%d is replaced", ski, asn)
		endWrite = f.beginRegisterWrite(f.getMembersRegister(subject, func(members []api.Member) bool {
			return !slices.ContainsFunc(members, func(member api.Member) bool { return member.SKI == ski && !member.Revoked })
		}), true)
	}
	f.model.unfinishedCARolloverCounts[asn]++
	isAcknowledged := f.sendCommand(nil, append([]string{"ca", "rollover", fmt.Sprint(asn)}, flags...)...)
	if endWrite(isAcknowledged, nil); isAcknowledged {
		f.model.unfinishedCARolloverCounts[asn]--
	}
}

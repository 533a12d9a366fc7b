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
	arguments = append(slices.Clone(arguments), "--credentials", f.lab.GetOperatorDirectory(identity.FederationASN))
	for _, anchor := range f.listAnchors() {
		arguments = append(arguments, "--server", anchor.APIAddress)
	}
	return f.countAcknowledgement(f.runCommand(commandCycleCount*f.cycle, nil, arguments...))
}

// revokeMember revokes network asn on the host of the active trust anchor.
func (f *federation) revokeMember(asn uint32) {
	var keys []api.Key
	_, _ = f.fetchFromActiveCA(asn, api.PathKeys, &keys) // The model then checks fewer keys.
	f.model.revokedMembers[asn] = true
	err := f.runCommand(commandCycleCount*f.cycle, nil, "federation", "revoke", f.listAnchors()[0].keyDirectory, "--asn", fmt.Sprint(asn))
	if f.countAcknowledgement(err) {
		for _, key := range keys {
			f.model.addRevocation(key.SKI)
		}
	}
}

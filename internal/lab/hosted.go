package lab

import (
	"errors"
	"os"
	"path"
	"path/filepath"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	hostedDirectoryName = "hosted"
	standbySuffix       = "-standby"
)

// addHostingProcesses puts the standby on the last of hosts.
func (p *plan) addHostingProcesses(hosts []string) {
	addProcess := func(host, name string, isStandby bool) {
		node := p.addNode(host, &inventory.Node{ID: "ca:" + name, Role: identity.RoleHostedCA, Name: name, Standby: isStandby})
		p.hostingProcesses = append(p.hostingProcesses, p.connectToRepository(node, inventory.KindPublication))
	}
	addProcess(hosts[0], "hosted", false)
	if p.options.StandbyCAs {
		addProcess(hosts[len(hosts)-1], "hosted"+standbySuffix, true)
	}
}

// addHostedCAs adds a node for the CA of network asn in each hosting process.
func (p *plan) addHostedCAs(asn uint32, name string) (nodes []*inventory.Node) {
	for _, process := range p.hostingProcesses {
		if process.Standby {
			name += standbySuffix
		}
		settings := ca.Config{
			Common:          daemon.Common{DataDirectory: config.Path(process.DataDirectory)},
			HostedDirectory: config.Path(path.Join(path.Dir(process.ConfigFile), hostedDirectoryName)),
		}
		directory := settings.GetAuthorityDirectory(asn)
		nodes = append(nodes, &inventory.Node{
			ID: "ca:" + name, Role: identity.RoleCA, Name: "ca-" + name, ASN: asn, Standby: process.Standby, HostedBy: process.ID,
			Lightweight: p.isLightweight[asn], Host: process.Host, APIAddress: process.APIAddress, LogFile: process.LogFile,
			ConfigFile: path.Join(directory, ca.HostedSettingsFileName), EventLog: path.Join(directory, "events.jsonl"),
			DataDirectory: settings.GetMemberDataDirectory(asn),
		})
	}
	p.inventory.Nodes = append(p.inventory.Nodes, nodes...)
	return nodes
}

func (p *plan) buildHostingConfig(node *inventory.Node, common daemon.Common) *ca.Config {
	settings := &ca.Config{
		Common: common, HostedDirectory: hostedDirectoryName, Repository: p.listAddresses(node, inventory.KindPublication),
		KeyLifetime: config.Duration(p.options.KeyLifetime), SilenceTimeout: p.inventory.HoldTime + p.inventory.RestartTime,
	}
	for _, peer := range p.hostingProcesses {
		if peer != node {
			settings.HostedPeers = append(settings.HostedPeers, GetDialAddress(node.Host, peer.APIAddress))
		}
	}
	return settings
}

// writeHostedCAs gives each hosting process the keys of network asn, and its first routers and ROAs.
func (p *plan) writeHostedCAs(asn uint32) (err error) {
	m := p.inventory
	for _, node := range m.FilterNodes(func(node *inventory.Node) bool { return node.ASN == asn && node.HostedBy != "" }) {
		directory := filepath.Dir(m.ResolvePath(node.ConfigFile))
		for _, source := range []string{
			getNetworkFile(asn, ca.KeyFileName), getNetworkFile(asn, ca.CertificateFileName), getNetworkFile(asn, identity.AuthorityFileName),
			m.TALFile,
		} {
			content, readErr := os.ReadFile(m.ResolvePath(source))
			err = errors.Join(err, readErr, durable.CreateMissingFile(filepath.Join(directory, path.Base(source)), content, 0o600))
		}
		err = errors.Join(err, config.Write(m.ResolvePath(node.ConfigFile), &ca.HostedSettings{
			EventLogFile: config.Path(path.Base(node.EventLog)), Routers: p.listRouterConfigs(node), ASPAs: p.listASPAConfigs(asn),
			ROAFile: "../../" + referToLabFile(getNetworkFile(asn, roaFileName)),
		}))
	}
	return err
}

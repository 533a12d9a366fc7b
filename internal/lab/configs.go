package lab

import (
	"net/netip"
	"os"
	"path"
	"strings"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

const tlsDirectoryName = "tls"

// referToLabFile returns how a node's configuration names a file given relative to the lab directory.
func referToLabFile(name string) config.Path { return config.Path(path.Join("../..", name)) }

func (p *plan) buildConfig(node *inventory.Node) interface{ Validate() error } {
	common := daemon.Common{
		Name:          node.Name,
		DataDirectory: config.Path(path.Base(node.DataDirectory)),
		Cycle:         p.inventory.Cycle,
		APIListen:     GetListenAddress(node.APIAddress),
		TLS:           identity.NewFiles(tlsDirectoryName),
	}
	switch node.Role {
	case identity.RoleRepo:
		settings := &repo.Config{Common: common}
		for _, replica := range p.targets[targetKey{node, inventory.KindRaft}] {
			settings.Replicas = append(settings.Replicas, repo.ReplicaConfig{Name: replica.name, Address: replica.address})
		}
		return settings
	case identity.RoleCache:
		return &cache.Config{
			Common:     common,
			Listen:     GetListenAddress(node.ProtocolAddress),
			TALFile:    referToLabFile(p.inventory.TALFile),
			Repository: p.listAddresses(node, inventory.KindRRDP),
			Push:       p.inventory.Push,
		}
	case identity.RoleCA:
		return p.buildCAConfig(node, common)
	case identity.RoleHostedCA:
		return p.buildHostingConfig(node, common)
	default:
		return p.buildRouterConfig(node, common)
	}
}

func (p *plan) listAddresses(node *inventory.Node, kind inventory.ConnectionKind) (addresses []string) {
	for _, destination := range p.targets[targetKey{node, kind}] {
		addresses = append(addresses, destination.address)
	}
	return addresses
}

func (p *plan) buildCAConfig(node *inventory.Node, common daemon.Common) *ca.Config {
	settings := &ca.Config{
		Common:          common,
		ASN:             node.ASN,
		KeyFile:         referToLabFile(getNetworkFile(node.ASN, ca.KeyFileName)),
		CertificateFile: referToLabFile(getNetworkFile(node.ASN, ca.CertificateFileName)),
		Repository:      p.listAddresses(node, inventory.KindPublication),
		EventLogFile:    config.Path(path.Base(node.EventLog)),
	}
	if node.ID == inventory.TrustAnchorID {
		settings.TrustAnchor = true
		settings.MembersDirectory = referToLabFile(getNetworkFile(node.ASN, ca.MembersDirectoryName))
		return settings
	}
	settings.KeyLifetime = config.Duration(p.options.KeyLifetime)
	settings.SilenceTimeout = p.inventory.HoldTime + p.inventory.RestartTime
	settings.ROAFile = referToLabFile(getNetworkFile(node.ASN, roaFileName))
	settings.Routers, settings.ASPAs = p.listRouterConfigs(node), p.listASPAConfigs(node.ASN)
	return settings
}

// listASPAConfigs returns the providers of network asn, with InitOptions.ASPA.
func (p *plan) listASPAConfigs(asn uint32) []ca.ASPAConfig {
	if !p.options.ASPA {
		return nil
	}
	record := aspa.NewRecord(asn, []uint32{0})
	for _, relationship := range p.topology.Relationships {
		if relationship.B == asn && !relationship.Peering {
			record = record.AddProviders([]uint32{relationship.A})
		}
	}
	return []ca.ASPAConfig{{Providers: record.Providers}}
}

func (p *plan) listRouterConfigs(authority *inventory.Node) (routers []ca.RouterConfig) {
	for _, signer := range p.targets[targetKey{authority, inventory.KindActivation}] {
		routers = append(routers, ca.RouterConfig{Name: signer.name, Address: signer.address, DialsCA: signer.address == ""})
	}
	return routers
}

func (p *plan) buildRouterConfig(node *inventory.Node, common daemon.Common) *router.Config {
	m := p.inventory
	settings := &router.Config{
		Common:        common,
		ASN:           node.ASN,
		RouterID:      netip.MustParseAddr(node.RouterID),
		Listen:        GetListenAddress(node.ProtocolAddress),
		BGPsec:        node.Signing,
		OriginateFile: referToLabFile(m.FindNetwork(node.ASN).PrefixFile),
		PreferSigned:  m.PreferSigned,
		HoldTime:      new(m.HoldTime),
		RestartTime:   m.RestartTime,
		ConnectRetry:  config.Duration(p.connectRetry),
		ViewWait:      m.HoldTime,
		Transitions:   router.TransitionsConfig{File: config.Path(path.Base(node.TransitionLog)), SampleOneIn: uint32(m.SampleOneIn)},
		Peers:         p.peers[node],
		CAs:           p.listAddresses(node, inventory.KindActivation),
	}
	// The lab compresses the cycle, but not the time that a starved process needs to send a KEEPALIVE.
	settings.AllowLongTimers = node.Signing && m.Cycle.Duration() < model.MinCappedCycle
	if node.Packed {
		settings.SignatureFormat, settings.MaxSetSize = model.FormatPacked, m.MaxSetSize
		settings.BatchSignatures = m.BatchSignatures
	}
	for _, address := range p.listAddresses(node, inventory.KindRTR) {
		settings.Caches = append(settings.Caches, view.CacheConfig{Address: address})
	}
	return settings
}

// clearProxiedPeerPorts updates a configuration of an earlier release, with which a restarted node would dial past the proxies.
func clearProxiedPeerPorts(m *inventory.Inventory, node *inventory.Node) error {
	var replacements []string
	for _, connection := range m.Connections {
		if connection.Kind == inventory.KindBGP && connection.Destination == node.ID {
			address := GetDialAddress(node.Host, m.FindNode(connection.Source).ProtocolAddress)
			replacements = append(replacements, "address = '"+address+"'", "address = '"+clearPort(address)+"'")
		}
	}
	if len(replacements) == 0 {
		return nil
	}
	configPath := m.ResolvePath(node.ConfigFile)
	text, err := os.ReadFile(configPath)
	updated := strings.NewReplacer(replacements...).Replace(string(text))
	if err != nil || updated == string(text) {
		return err
	}
	return durable.WriteFile(configPath, []byte(updated), 0o640)
}

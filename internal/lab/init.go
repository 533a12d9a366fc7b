// Package lab owns the life cycle of a lab: a whole federation of daemon processes, created from
// a topology in one relocatable directory and run on one or several hosts.
package lab

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/topology"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/progress"
	"pathseal.example/pathseal/internal/repo"
)

// minWriterCount keeps several fsync calls in flight on a machine with few cores.
const minWriterCount = 16

// Init creates a lab in directory, which must be absent or empty. After a failure it is so again.
func Init(ctx context.Context, directory string, options InitOptions, reporter *progress.Reporter) (*inventory.Inventory, error) {
	if err := options.validateSettings(); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case directory == "":
		return nil, config.InputErrorf("the name of the lab directory is empty")
	case err != nil && !isNew:
		return nil, config.NewFileError(directory, err)
	case len(entries) > 0:
		return nil, config.InputErrorf("%s already exists and is not empty", directory)
	}
	shape, err := options.LoadTopology(reporter)
	if err != nil {
		return nil, err
	}
	for index := range shape.Routers {
		shape.Routers[index].Signing = shape.Routers[index].Signing || options.AllSigning
	}
	directory, err = filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	p, err := newPlan(directory, shape, options)
	if err == nil && options.BFD {
		err = p.addBFD()
	}
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	if err := p.writeFiles(ctx, reporter); err != nil {
		for _, name := range []string{"federation", "networks", "nodes"} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
		}
		if isNew {
			err = errors.Join(err, os.Remove(directory))
		}
		return nil, err
	}
	return p.inventory, nil
}

// writeFiles writes the inventory last, so that an incomplete directory is not taken for a lab.
func (p *plan) writeFiles(ctx context.Context, reporter *progress.Reporter) error {
	step := reporter.Start("Generating keys and configurations", len(p.topology.Networks))
	defer step.Abort()
	root, err := identity.NewRoot()
	if err != nil {
		return err
	}
	trustAnchor, err := p.createRepository()
	if err != nil {
		return err
	}
	members := map[uint32]*identity.Authority{}
	for _, network := range p.topology.Networks { // The root records each member before it is saved.
		if members[network.ASN], err = root.CreateMember(network.ASN); err != nil {
			return err
		}
	}
	roas := p.formatROAs()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(runtime.GOMAXPROCS(0), minWriterCount))
	group.Go(func() error { return p.writeNodes(root, root) })
	for _, network := range p.topology.Networks {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			defer step.Add(1)
			return p.writeNetwork(root, members[network.ASN], trustAnchor, network, roas[network.ASN])
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	step.Done()
	return p.inventory.Save()
}

// createRepository creates the trust anchor and the data directories of the replicas.
func (p *plan) createRepository() (*anchor.TrustAnchor, error) {
	var urls, names, dataDirectories []string
	for _, replica := range p.replicas {
		urls, names = append(urls, "https://"+replica.APIAddress), append(names, replica.Name)
		dataDirectories = append(dataDirectories, p.inventory.ResolvePath(replica.DataDirectory))
	}
	for _, name := range []string{"nodes", inventory.GetNetworkDirectory(identity.FederationASN)} {
		if err := os.Mkdir(p.inventory.ResolvePath(name), 0o755); err != nil {
			return nil, err
		}
	}
	trustAnchor, err := anchor.CreateTrustAnchor(p.resolveNetworkFile(identity.FederationASN, ""), urls)
	if err != nil {
		return nil, err
	}
	return trustAnchor, repo.Init(repo.InitOptions{ReplicaNames: names, TrustAnchor: trustAnchor.GetCertificate().Raw}, dataDirectories...)
}

func (p *plan) resolveNetworkFile(asn uint32, name string) string {
	return p.inventory.ResolvePath(getNetworkFile(asn, name))
}

func (p *plan) writeNetwork(
	root, member *identity.Authority, trustAnchor *anchor.TrustAnchor, network topology.Network, roas []byte,
) error {
	asn := network.ASN
	if err := p.writeNodes(root, member); err != nil {
		return err
	}
	prefixPath := p.inventory.ResolvePath(p.inventory.FindNetwork(asn).PrefixFile)
	if err := writeListFile(prefixPath, formatOriginations(network)); err != nil || !p.hasCA(asn) {
		return err
	}
	if err := writeListFile(p.resolveNetworkFile(asn, roaFileName), roas); err != nil {
		return err
	}
	keyFile := p.resolveNetworkFile(asn, ca.KeyFileName)
	request, err := ca.CreateMemberRequest(keyFile, asn)
	if err != nil {
		return err
	}
	admission := anchor.Admission{ASN: asn, Prefixes: new(listPrefixes(network)), AdditionalASNs: new([]uint32)}
	admission.Lifetime = p.selectMemberTerms(asn).Lifetime
	if admission.Key, err = anchor.ParseMemberRequest(request, asn); err != nil {
		return err
	}
	certificate, err := trustAnchor.QueueCertification(anchor.Projection{}, admission)
	if err != nil {
		return err
	}
	if err := ca.InstallCertificate(keyFile, p.resolveNetworkFile(asn, ca.CertificateFileName), certificate); err != nil {
		return err
	}
	return p.writeHostedCAs(asn)
}

func (p *plan) hasCA(asn uint32) bool {
	_, err := p.inventory.GetCA(asn)
	return err == nil
}

// writeNodes writes the TLS files and configurations of the operator and nodes of one authority.
// The operator and the legacy routers, which have no Pathseal cache to renew through, keep the default lifetime.
func (p *plan) writeNodes(root, longLived *identity.Authority) error {
	m := p.inventory
	asn := longLived.ASN()
	if _, err := longLived.IssueFiles(m.GetOperatorDirectory(asn), identity.RoleOperator, "lab"); err != nil {
		return err
	}
	authority, err := p.applyTerms(root, longLived)
	if err != nil {
		return err
	}
	for _, node := range m.FilterNodes(func(node *inventory.Node) bool { return node.ASN == asn && node.HostedBy == "" }) {
		configPath := m.ResolvePath(node.ConfigFile)
		tlsDirectory := filepath.Join(filepath.Dir(configPath), tlsDirectoryName)
		issuer, request := longLived, identity.LeafRequest{Role: node.Role, Name: node.Name, Hosts: []string{node.Host}}
		if node.Role != identity.RoleRouter || node.Signing {
			issuer, request.Terms = authority, p.selectTerms(asn)
		}
		leaf, err := issuer.IssueRequestedLeaf(request)
		if err != nil {
			return err
		}
		if _, err := leaf.Save(tlsDirectory); err != nil {
			return err
		}
		settings := p.buildConfig(node)
		if err := config.Write(configPath, settings); err != nil {
			return err
		}
		// Validate comes second, because it fills in defaults that the file should omit.
		if err := settings.Validate(); err != nil {
			return config.InputErrorf("configuration of %s: %w", node.ID, err)
		}
	}
	return authority.Save(p.resolveNetworkFile(asn, ""))
}

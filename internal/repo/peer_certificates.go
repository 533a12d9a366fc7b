package repo

import (
	"bytes"
	"context"
	"os"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

// A replica that has lost its disk has lost its renewed certificate too, and no CA can repeat the renewal while the repository
// waits for that replica. So each replica keeps the others' chains, which are public, and returns them without a quorum.

// peerChainsFileName, in the data directory, holds the PEM chains, separated by peerChainSeparator.
const (
	peerChainsFileName = "tls-peers.pem"
	peerChainSeparator = "\n#\n"
)

// peerChains is that file of a replica's process.
type peerChains struct{ process *daemon.Daemon }

// selectValid returns the latest valid chain for each key among the stored ones and others.
func (p peerChains) selectValid(others ...[]byte) (inventory identity.Inventory, chainByKey map[string][]byte) {
	stored, _ := os.ReadFile(p.process.GetDataPath(peerChainsFileName)) // The other replicas have copies.
	chainByKey = map[string][]byte{}
	for _, chainPEM := range append(bytes.Split(stored, []byte(peerChainSeparator)), others...) {
		record, err := identity.DescribeChain(chainPEM)
		if err == nil && len(inventory.ListMissing([]identity.CertificateRecord{record}, time.Now())) > 0 {
			inventory, chainByKey[string(record.KeyDigest)] = inventory.AddRecord(record, time.Now()), chainPEM
		}
	}
	return inventory, chainByKey
}

// findRenewal returns a valid chain for a replica whose certificate has expired, or nil.
func (p peerChains) findRenewal(applicant identity.Applicant) []byte {
	if applicant.Identity.Role != identity.RoleRepo || !applicant.Schedule.IsExpired() {
		return nil
	}
	_, chainByKey := p.selectValid()
	return chainByKey[string(applicant.KeyDigest)]
}

// runUpdates stores the chains that the other replicas have presented, once per cycle, until ctx ends.
func (p peerChains) runUpdates(ctx context.Context, cycle time.Duration) {
	var stored [][]byte
	for clock.Sleep(ctx, max(cycle, time.Second)) {
		inventory, chainByKey := p.selectValid(p.process.Credentials.ListClientChains(identity.RoleRepo)...)
		var chains [][]byte
		for _, record := range inventory {
			chains = append(chains, chainByKey[string(record.KeyDigest)])
		}
		if slices.SortFunc(chains, bytes.Compare); slices.EqualFunc(chains, stored, bytes.Equal) {
			continue
		}
		content := bytes.Join(chains, []byte(peerChainSeparator))
		if err := durable.WriteFile(p.process.GetDataPath(peerChainsFileName), content, 0o644); err != nil {
			p.process.Logger.Warn("the other replicas' TLS certificates are not stored", "error", err)
		} else {
			stored = chains
		}
	}
}
